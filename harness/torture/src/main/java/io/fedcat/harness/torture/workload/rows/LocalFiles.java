package io.fedcat.harness.torture.workload.rows;

import java.util.Map;
import org.apache.iceberg.Files;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** Lets Iceberg's client read the local disk without Hadoop. Iceberg creates it by its name. */
public final class LocalFiles implements FileIO {
    @Override
    public Map<String, String> properties() {
        return Map.of();
    }

    @Override
    public InputFile newInputFile(String path) {
        return Files.localInput(path);
    }

    @Override
    public OutputFile newOutputFile(String path) {
        throw new UnsupportedOperationException("expected a reader to write nothing; found " + path);
    }

    @Override
    public void deleteFile(String path) {
        throw new UnsupportedOperationException("expected a reader to delete nothing; found " + path);
    }
}
