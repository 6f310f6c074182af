package io.fedcat.cli.table;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.Text;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.table.TableName;
import io.fedcat.server.runtime.Yaml;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The definitions in a directory and below it. */
final class DefinitionFiles {
    private static final Pattern NAME = Pattern.compile("(?i).*\\.(ya?ml|json)");
    private static final int MOST_NAMED = 20;

    private DefinitionFiles() {}

    /** In the order of the tables' names. It fails unless all can be read, and no two are of one table. */
    static List<TableDefinition> in(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            throw ExitCode.USAGE.failure("expected a directory of definitions; found none at " + directory);
        }
        Map<TableName, TableDefinition> tables = new TreeMap<>();
        Map<TableName, Path> origins = new HashMap<>();
        List<String> mistakes = new ArrayList<>();
        for (Path file : list(directory)) {
            try {
                TableDefinition table = Yaml.read(Files.readAllBytes(file), TableDefinition.class);
                tables.put(table.table(), table);
                Path other = origins.put(table.table(), file);
                if (other != null) {
                    mistakes.add("%s: expected one file for %s; found also %s".formatted(file, table.table(), other));
                }
            } catch (CatalogException e) {
                mistakes.add(file + ": " + e.problem().message());
            }
        }
        if (!mistakes.isEmpty()) {
            throw ExitCode.USAGE.failure("%s\nNothing has changed, because of %s"
                    .formatted(
                            mistakes.stream().limit(MOST_NAMED).collect(Collectors.joining("\n")),
                            Text.count(mistakes.size(), "file")));
        }
        if (tables.isEmpty()) {
            throw ExitCode.USAGE.failure(
                    "expected files named *.yaml, *.yml or *.json in %s; found none".formatted(directory));
        }
        return List.copyOf(tables.values());
    }

    /** Hidden names are those of Git, of editors and of a mounted ConfigMap's second copy. */
    private static List<Path> list(Path directory) throws IOException {
        try (Stream<Path> all = Files.walk(directory, FileVisitOption.FOLLOW_LINKS)) {
            return all.filter(file -> NAME.matcher(file.toString()).matches() && Files.isRegularFile(file))
                    .filter(file -> !("/" + directory.relativize(file)).contains("/."))
                    .sorted()
                    .toList();
        }
    }
}
