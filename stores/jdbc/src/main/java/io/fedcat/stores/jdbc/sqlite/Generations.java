package io.fedcat.stores.jdbc.sqlite;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.DiskFiles;
import io.fedcat.data.error.StoreException;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * The files in a lane's directory. Each name starts with the number of its generation, and the highest database counts.
 *
 * <p>SQLite opens files by their paths, and Java links them so. A tenant who swaps its directory for a link at the right moment thus
 * leads both into another's lane. That cannot be prevented, so it is made harmless: where tenants may write, a database is
 * <b>named</b> after its source, and a lane ignores the names of other sources. SQLite is never given a plain name there, since other
 * lanes may have that name too.
 */
final class Generations {
    private static final String DATABASE = ".db";
    private static final String SEAL = ".sealed";

    /** The number decides whether a database is named, so that all who install one generation compete for one name. */
    private static final long FIRST_NAMED = 1_000_000_000;

    /** Its seal is that of all plain generations, also of one that a process without a list of locations has yet to install. */
    private static final long LAST_PLAIN = FIRST_NAMED - 1;

    private final Path directory;
    private final String owner;
    private final Pattern ownFile;

    /**
     * @param number 0 before the first
     * @param sealed whether it is being replaced, so that what is written to it now may be left behind
     */
    record Newest(long number, boolean sealed) {}

    Generations(Path directory) {
        this.directory = directory;
        this.owner = LaneOwner.ofLane(directory);
        this.ownFile = Pattern.compile(
                "(\\d{1,9}\\.db|[1-9]\\d{9,17}\\.%s\\.db|\\d{1,18}\\.(sealed|[0-9a-f-]{36}\\.draft))(-wal|-shm|-journal)?"
                        .formatted(Pattern.quote(owner)));
    }

    Newest newest() throws IOException {
        List<Path> files = ownFiles();
        long number = files.stream()
                .filter(file -> file.toString().endsWith(DATABASE))
                .mapToLong(Generations::numberOf)
                .max()
                .orElse(0);
        boolean sealed = number == 0
                || isUnsafeToOpen(number)
                || files.contains(sealOf(number))
                || (number < FIRST_NAMED && files.contains(sealOf(LAST_PLAIN)));
        return new Newest(number, sealed);
    }

    boolean isUnsafeToOpen(long number) {
        return number < FIRST_NAMED && Disk.isWalked(directory);
    }

    /** Has the lane's next writer go on in a named database, even one that has no list of locations. */
    void askForName() {
        try {
            seal(LAST_PLAIN);
        } catch (IOException mayOnlyRead) {
            // The reader goes on copying.
        }
    }

    /** The number for the copy of a sealed generation. It is empty if another process has replaced that one already. */
    OptionalLong successorOf(long number) throws IOException {
        if (number >= FIRST_NAMED || !(Disk.isWalked(directory) || ownFiles().contains(sealOf(LAST_PLAIN)))) {
            return OptionalLong.of(number + 1);
        }
        Disk.createDirectories(directory);
        seal(LAST_PLAIN);
        // A plain generation that comes after this look can never take a write that counts.
        return newest().number() == number ? OptionalLong.of(FIRST_NAMED) : OptionalLong.empty();
    }

    Path database(long number) {
        return directory.resolve(number + (number < FIRST_NAMED ? "" : "." + owner) + DATABASE);
    }

    void seal(long number) throws IOException {
        DiskFiles.createIfAbsent(sealOf(number));
    }

    Path newDraft(long number) throws IOException {
        Disk.createDirectories(directory);
        // SQLite is never allowed to create a database, since it would do so wherever a link led.
        return DiskFiles.write(directory.resolve(number + "." + UUID.randomUUID() + ".draft"), new byte[0]);
    }

    /** Makes a draft the database of its generation, unless another process has been quicker. */
    void install(Path draft) throws IOException {
        Disk.sync(draft);
        Path database = database(numberOf(draft));
        try {
            DiskFiles.createLink(database, draft);
        } catch (FileAlreadyExistsException e) {
            // Either draft will do: both were copied after the seal.
        }
        DiskFiles.deleteIfExists(draft);
        if (DiskFiles.attributes(database)
                .filter(BasicFileAttributes::isDirectory)
                .isPresent()) {
            throw new StoreException("expected a database at %s; found a directory. Remove it".formatted(database));
        }
    }

    /** Deletes what is left of a draft that this process made, whether or not it was installed. */
    void deleteDraft(Path draft) throws IOException {
        for (String suffix : List.of("", "-wal", "-shm", "-journal")) {
            DiskFiles.deleteIfExists(Path.of(draft + suffix));
        }
    }

    /** Fails all copies that are being made. Their logs are spared, or a draft could be installed without the writes in its log. */
    void deleteDrafts() throws IOException {
        for (Path file : ownFiles()) {
            if (file.toString().endsWith(".draft")) {
                Disk.delete(file);
            }
        }
    }

    /** Makes the newest generation's name durable, which whoever installed it may not have lived to do. */
    void sync() throws IOException {
        Disk.sync(directory);
    }

    /** Deletes the generations before the newest, and drafts that can no longer be installed. */
    void deleteObsolete() throws IOException {
        long newest = newest().number();
        for (Path file : ownFiles()) {
            if (numberOf(file) < newest
                    || (numberOf(file) == newest
                            && file.getFileName().toString().contains(".draft"))) {
                sync();
                Disk.delete(file);
            }
        }
    }

    /**
     * Deletes the generations up to this one, and returns their size. The oldest goes first, and each database before its log, so
     * that nobody finds an earlier state of the lane. With no database left, it deletes what an interrupted deletion left behind.
     */
    long deleteThrough(long number) throws IOException {
        List<Path> files = ownFiles().stream()
                .sorted(Comparator.comparingLong(Generations::numberOf).thenComparing(Comparator.naturalOrder()))
                .toList();
        boolean hasDatabase = files.stream().anyMatch(file -> file.toString().endsWith(DATABASE));
        long bytes = 0;
        for (Path file : files) {
            if (numberOf(file) <= number || !hasDatabase) {
                bytes += Disk.delete(file);
            }
        }
        Disk.deleteIfEmpty(directory);
        return bytes;
    }

    long bytes() throws IOException {
        return Disk.list(directory).stream().mapToLong(Disk::size).sum();
    }

    private List<Path> ownFiles() throws IOException {
        return Disk.listFiles(directory).stream()
                .map(Disk.Listed::path)
                .filter(file -> ownFile.matcher(file.getFileName().toString()).matches())
                .toList();
    }

    private Path sealOf(long number) {
        return directory.resolve(number + SEAL);
    }

    private static long numberOf(Path file) {
        String name = file.getFileName().toString();
        return Long.parseLong(name.substring(0, name.indexOf('.')));
    }
}
