package io.fedcat.stores.iceberg.io;

import io.fedcat.data.error.StoreException;
import java.io.IOException;
import org.apache.iceberg.io.FileIO;

/** A file that says all by its name. */
public final class EmptyFile {
    private EmptyFile() {}

    /** It is no error if another process has been quicker. */
    public static void create(FileIO io, String path) {
        try {
            io.newOutputFile(path).create().close();
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            if (!io.newInputFile(path).exists()) {
                throw new StoreException("could not write " + path, e);
            }
        }
    }
}
