package io.fedcat.cli.support;

import io.fedcat.model.error.CatalogException;
import io.fedcat.server.runtime.Yaml;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code -f} of commands that read one of the model's values. */
public final class InputFile {
    @Option(
            names = {"-f", "--file"},
            required = true,
            paramLabel = "FILE",
            description = "YAML or JSON, or - for standard input.")
    Path path;

    public <T> T read(Class<T> type) throws IOException {
        boolean piped = path.toString().equals("-");
        if (Files.isDirectory(path)) {
            throw ExitCode.USAGE.failure("expected a file; found the directory " + path);
        }
        byte[] bytes = piped ? System.in.readAllBytes() : Files.readAllBytes(path);
        try {
            return Yaml.read(bytes, type);
        } catch (CatalogException e) {
            throw e.code()
                    .exception(
                            "%s: %s",
                            piped ? "standard input" : path, e.problem().message());
        }
    }
}
