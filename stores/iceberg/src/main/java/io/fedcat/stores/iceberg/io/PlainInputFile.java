package io.fedcat.stores.iceberg.io;

import io.fedcat.data.disk.DiskFiles;
import io.fedcat.data.error.OutOfReachException;
import java.nio.file.Path;
import java.util.Objects;
import org.apache.iceberg.Files;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;

/** A local file that is opened by its name. Iceberg's own class calls it absent or empty after any failure, such as too many open files. */
record PlainInputFile(Path path) implements InputFile {
    @Override
    public long getLength() {
        return DiskFiles.size(path);
    }

    @Override
    public SeekableInputStream newStream() {
        try {
            return Files.localInput(path.toFile()).newStream();
        } catch (NotFoundException e) {
            if (exists()) {
                throw new OutOfReachException("could not open " + path, Objects.requireNonNullElse(e.getCause(), e));
            }
            throw e;
        }
    }

    @Override
    public String location() {
        return path.toString();
    }

    @Override
    public boolean exists() {
        return DiskFiles.exists(path);
    }
}
