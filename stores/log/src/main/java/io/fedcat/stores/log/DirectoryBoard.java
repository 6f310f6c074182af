package io.fedcat.stores.log;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.DiskFiles;
import io.fedcat.data.error.StoreException;
import io.fedcat.stores.hold.Board;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** A board with a file for each note. */
record DirectoryBoard(Path directory, LongSupplier placeOfLog) implements Board {
    private static final String SUFFIX = ".json";
    private static final int MAX_NOTE_BYTES = 8 << 20;

    /** Whoever writes the log can add any number of notes, and their reader may serve other tenants too. */
    private static final long MAX_BOARD_BYTES =
            Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 16);

    DirectoryBoard(Path directory) {
        this(directory, () -> 0);
    }

    @Override
    public long place() {
        return placeOfLog.getAsLong();
    }

    @Override
    public Map<String, byte[]> read() {
        try {
            while (true) {
                List<Path> files = list();
                Map<String, byte[]> notes = readAll(files);
                // A listing may miss both a note and the one that replaces it meanwhile.
                if (notes.size() == files.size() && files.equals(list())) {
                    if (!notes.isEmpty()) {
                        // Whoever posted one may have been stopped before it did this.
                        Disk.sync(directory);
                    }
                    return notes;
                }
            }
        } catch (IOException e) {
            throw new StoreException("could not read the holds in " + directory, e);
        }
    }

    @Override
    public void post(String name, byte[] note) {
        try {
            Disk.createDirectories(directory);
            Path draft = DiskFiles.write(directory.resolve(name + ".draft"), note);
            Disk.sync(draft);
            DiskFiles.move(draft, fileOf(name));
            Disk.sync(directory);
        } catch (IOException e) {
            throw new StoreException("could not write a hold in " + directory, e);
        }
    }

    @Override
    public void remove(Collection<String> names) {
        try {
            for (String name : names) {
                DiskFiles.deleteIfExists(fileOf(name));
            }
        } catch (IOException e) {
            throw new StoreException("could not delete a hold in " + directory, e);
        }
    }

    Path fileOf(String name) {
        return directory.resolve(name + SUFFIX);
    }

    private List<Path> list() throws IOException {
        return Disk.listFiles(directory).stream()
                .map(Disk.Listed::path)
                .filter(file -> file.toString().endsWith(SUFFIX))
                .toList();
    }

    /** Stops at the first file that has gone. */
    private static Map<String, byte[]> readAll(List<Path> files) throws IOException {
        Map<String, byte[]> notes = new HashMap<>();
        long bytes = 0;
        try {
            for (Path file : files) {
                byte[] note = DiskFiles.read(file, MAX_NOTE_BYTES);
                bytes += note.length;
                if (bytes > MAX_BOARD_BYTES) {
                    throw new IOException(
                            "expected at most %d bytes in all notes together; found more".formatted(MAX_BOARD_BYTES));
                }
                notes.put(file.getFileName().toString().replace(SUFFIX, ""), note);
            }
        } catch (NoSuchFileException replaced) {
            return notes;
        }
        return notes;
    }
}
