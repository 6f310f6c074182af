package io.fedcat.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.iceberg.inmemory.InMemoryFileIO;

/** An operator's own class in a store's settings. It reports the variables that it has. */
public final class ReportingFileIO extends InMemoryFileIO {
    private static final long serialVersionUID = 1;

    @Override
    public void initialize(Map<String, String> settings) {
        Path report = Path.of(requireNonNull(settings.get("report")));
        try {
            Files.write(report, System.getenv().keySet());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
