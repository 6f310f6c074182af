package io.fedcat.workers.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fedcat.model.Limits;
import io.fedcat.model.error.ErrorCode;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Finds the files that a user's paths stand for. */
final class InputPaths {
    private static final String HIVE_NULL = "__HIVE_DEFAULT_PARTITION__";

    private InputPaths() {}

    /** Each file once. A directory gives all below it in the order of their names, but for those that writers hide. */
    static List<Path> filesOf(List<Path> given) throws IOException {
        Set<Path> seen = new HashSet<>();
        List<Path> files = new ArrayList<>();
        for (Path path : given) {
            add(path, seen, files);
        }
        if (files.isEmpty()) {
            throw ErrorCode.MALFORMED.exception("expected files in %s; found none", given.get(0));
        }
        return files;
    }

    /** What directories such as {@code day=2027-01-31} say of a file's rows, by names in lower case. A null is empty. */
    static SortedMap<String, Optional<String>> valuesIn(Path file) {
        SortedMap<String, Optional<String>> values = new TreeMap<>();
        for (Path directory : requireNonNull(file.toAbsolutePath().normalize().getParent())) {
            String[] parts = directory.toString().split("=", 2);
            if (parts.length == 2) {
                values.put(
                        parts[0].toLowerCase(Locale.ROOT),
                        Optional.of(parts[1]).filter(value -> !value.equals(HIVE_NULL)));
            }
        }
        return values;
    }

    /** Writers escape some of such a value's characters as a URL does, but a plus stands for itself. */
    static String unescaped(String value) {
        return URLDecoder.decode(value.replace("+", "%2B"), UTF_8);
    }

    private static void add(Path path, Set<Path> seen, List<Path> files) throws IOException {
        if (!seen.add(path.toRealPath())) {
            return;
        }
        if (!Files.isDirectory(path)) {
            files.add(path);
            Limits.atMost("files in one load", files.size(), LoadHistory.REMEMBERED);
            return;
        }
        List<String> names;
        try (Stream<Path> entries = Files.list(path)) {
            names = entries.map(entry -> entry.getFileName().toString())
                    .sorted()
                    .toList();
        }
        if (names.contains("_delta_log")
                || names.contains(".hoodie")
                || names.containsAll(List.of("data", "metadata"))) {
            throw ErrorCode.MALFORMED.exception(
                    "expected plain files; found the Delta, Hudi or Iceberg table %s, whose files also have rows that it has deleted. Export its rows first",
                    path);
        }
        if (names.containsAll(List.of("deleted", "other"))) {
            throw ErrorCode.MALFORMED.exception(
                    "expected plain files; found the export %s, whose rows are not all missing. Name one of its directories",
                    path);
        }
        for (String name : names) {
            if (!name.startsWith(".") && (!name.startsWith("_") || name.contains("="))) {
                add(path.resolve(name), seen, files);
            }
        }
    }
}
