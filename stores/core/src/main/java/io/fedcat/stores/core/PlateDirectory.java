package io.fedcat.stores.core;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.DiskFiles;
import io.fedcat.data.error.StoreException;
import io.fedcat.stores.hold.Board;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** The name plates of a row store on the local disk, as plain files. */
public record PlateDirectory(Path directory) implements Board {
    private static final int MAX_BYTES = 16 << 20;

    @Override
    public Map<String, byte[]> read() {
        Map<String, byte[]> plates = new HashMap<>();
        try {
            for (Disk.Listed file : Disk.listFiles(directory)) {
                try {
                    plates.put(String.valueOf(file.path().getFileName()), DiskFiles.read(file.path(), MAX_BYTES));
                } catch (NoSuchFileException e) {
                    if (Disk.list(directory).contains(file.path())) {
                        throw e;
                    }
                    // A newer plate has just replaced it.
                    return read();
                }
            }
        } catch (IOException e) {
            throw new StoreException("could not read " + directory, e);
        }
        return plates;
    }

    @Override
    public void post(String name, byte[] plate) {
        try {
            Disk.createDirectories(directory);
            Disk.syncWithName(DiskFiles.write(directory.resolve(name), plate));
        } catch (IOException e) {
            throw new StoreException("could not write to " + directory, e);
        }
    }

    @Override
    public void remove(Collection<String> names) {
        try {
            for (String name : names) {
                DiskFiles.deleteIfExists(directory.resolve(name));
            }
            Disk.deleteIfEmpty(directory);
            Disk.deleteIfEmpty(requireNonNull(directory.getParent()));
        } catch (IOException e) {
            throw new StoreException("could not delete from " + directory, e);
        }
    }
}
