package io.fedcat.workers.input;

import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Refuses the files of a table or a job, which also have rows that it has deleted, replaced or never committed. */
final class ManagedDirectories {
    private static final List<String> LOGS = List.of("_delta_log", ".hoodie", "_spark_metadata");
    private static final Pattern OF_HIVE = Pattern.compile("(base|(delete_)?delta_0\\d{6})_0\\d{6}(_.*)?");

    private final Set<Path> plain = new HashSet<>();

    /** @param real a directory's path without links. Those above it are looked at too. */
    void requirePlain(Path real) throws IOException {
        for (Path directory = real; directory != null && plain.add(directory); directory = directory.getParent()) {
            if (directory.endsWith("_temporary")) {
                throw ErrorCode.MALFORMED.exception(
                        "expected plain files; found %s, where a job keeps what it has not committed. Name the directory above it, once the job has succeeded",
                        directory);
            }
            if (isOfATable(directory)) {
                throw ofATable(directory);
            }
        }
    }

    /** @param names of a directory that is about to be read whole */
    static void requirePlain(Path directory, List<String> names) {
        if (names.containsAll(List.of("data", "metadata"))) {
            throw ofATable(directory);
        }
        if (names.containsAll(List.of("deleted", "other"))) {
            throw ErrorCode.MALFORMED.exception(
                    "expected plain files; found the directory %s of an export, whose rows are not all missing. Name one of its directories",
                    directory);
        }
    }

    private static boolean isOfATable(Path directory) throws IOException {
        if (LOGS.stream().map(directory::resolve).anyMatch(Files::exists)
                || OF_HIVE.matcher(String.valueOf(directory.getFileName())).matches()) {
            return true;
        }
        Path metadata = directory.resolveSibling("metadata");
        if (!directory.endsWith("data") || !Files.isDirectory(metadata) || !Files.isReadable(metadata)) {
            return false;
        }
        try (Stream<Path> files = Files.list(metadata)) {
            return files.anyMatch(file -> file.getFileName().toString().contains(".metadata.json"));
        }
    }

    private static CatalogException ofATable(Path directory) {
        return ErrorCode.MALFORMED.exception(
                "expected plain files; found %s, which belongs to a table of Delta, Hive, Hudi, Iceberg or a Spark stream. Its files also have rows that it has deleted. Export its rows first, or copy the files that you mean",
                directory);
    }
}
