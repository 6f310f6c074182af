package io.fedcat.workers.correct;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.DiskFiles;
import io.fedcat.data.util.Sha256;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;

/** The files of an inbox. Any number of correctors may work on them at once. */
record InboxDirectory(Path path) {
    private static final String ID_FILE = ".id";
    private static final int MAX_ID_BYTES = 1024;
    private static final int NAME_BYTES = 255;

    /** The files to apply, in order. */
    List<Path> waiting() throws IOException {
        Disk.createWithoutSync(path);
        return Disk.list(path).stream()
                .filter(file -> file.toString().endsWith(".jsonl"))
                .toList();
    }

    /** Whether any corrector has begun to work here. */
    boolean hasId() {
        return DiskFiles.exists(path.resolve(ID_FILE));
    }

    /** What names the inbox's note. Its path would not do, since that may differ between machines. */
    String id() throws IOException {
        if (!hasId()) {
            Path draft = draft(path, List.of(UUID.randomUUID().toString()));
            try {
                // Unlike a rename, a link cannot replace the id that another corrector gave it meanwhile.
                DiskFiles.createLink(path.resolve(ID_FILE), draft);
            } catch (FileAlreadyExistsException lostTheRace) {
                // The other id serves as well.
            } finally {
                DiskFiles.deleteIfExists(draft);
            }
        }
        // Whoever created it may have been stopped before it did this.
        Disk.sync(path);
        return new String(DiskFiles.read(path.resolve(ID_FILE), MAX_ID_BYTES), StandardCharsets.UTF_8).strip();
    }

    /** A file's name, with its bytes escaped, so that processes in different locales agree on it. */
    static String nameOf(Path file) {
        String escaped = file.toUri().getRawPath();
        return escaped.substring(escaped.lastIndexOf('/') + 1);
    }

    static String digestOf(Path file) throws IOException {
        MessageDigest digest = Sha256.create();
        try (InputStream input = DiskFiles.newInputStream(file)) {
            input.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
        }
        return HexFormat.of().formatHex(digest.digest());
    }

    /** Moves a file into a folder. The report goes first, so that no file is moved without it. */
    void retire(Path file, String folder, String reportSuffix, List<String> report) throws IOException {
        Path into = path.resolve(folder);
        Disk.createWithoutSync(into);
        Path retired = into.resolve(file.getFileName());
        if (!report.isEmpty()) {
            DiskFiles.move(draft(into, report), reportOf(retired, reportSuffix));
            Disk.sync(into);
        }
        try {
            DiskFiles.move(file, retired);
        } catch (NoSuchFileException e) {
            // Another corrector has moved it.
        }
    }

    /** Makes every move so far durable, whoever made it. A file that came back after a loss of power would be applied again. */
    void sync(String folder) throws IOException {
        if (DiskFiles.exists(path.resolve(folder))) {
            Disk.sync(path.resolve(folder));
        }
        Disk.sync(path);
    }

    /** A name that leaves no room for the suffix gives way to its hash. Otherwise its file would block the inbox for good. */
    private static Path reportOf(Path retired, String suffix) {
        String name = nameOf(retired);
        if (name.replaceAll("%..", "_").length() + suffix.length() <= NAME_BYTES) {
            return Path.of(URI.create(retired.toUri() + suffix));
        }
        byte[] hash = Sha256.create().digest(name.getBytes(StandardCharsets.UTF_8));
        return retired.resolveSibling(HexFormat.of().formatHex(hash) + suffix);
    }

    private static Path draft(Path directory, List<String> lines) throws IOException {
        byte[] text = (String.join("\n", lines) + "\n").getBytes(StandardCharsets.UTF_8);
        Path draft = DiskFiles.write(directory.resolve("." + UUID.randomUUID() + ".draft"), text);
        Disk.sync(draft);
        return draft;
    }
}
