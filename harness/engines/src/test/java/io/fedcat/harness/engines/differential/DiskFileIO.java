package io.fedcat.harness.engines.differential;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** Iceberg's access to absolute paths on the local disk. Hadoop's would start a process for each file. */
public final class DiskFileIO implements SupportsPrefixOperations {
    @Override
    public InputFile newInputFile(String path) {
        return org.apache.iceberg.Files.localInput(path);
    }

    @Override
    public OutputFile newOutputFile(String path) {
        return org.apache.iceberg.Files.localOutput(path);
    }

    @Override
    public void deleteFile(String path) {
        try {
            Files.deleteIfExists(Path.of(path));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public List<FileInfo> listPrefix(String directory) {
        try (Stream<Path> paths = Files.walk(Path.of(directory))) {
            return paths.filter(Files::isRegularFile)
                    .map(file -> new FileInfo(
                            file.toString(),
                            file.toFile().length(),
                            file.toFile().lastModified()))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void deletePrefix(String directory) {
        listPrefix(directory).forEach(file -> deleteFile(file.location()));
    }
}
