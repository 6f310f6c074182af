package io.fedcat.engines.duckdb;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Refuses a query that reads a pipe. DuckDB opens a query's files more than once, and would then find the pipe empty. */
final class Pipes {
    /** DuckDB binds the argument of {@code repeat} as it does that of any table function, and then returns it. */
    private static final String ECHO =
            "SELECT if(typeof(#1) = 'JSON', to_json(#1::varchar), to_json([#1]))::varchar FROM repeat(NULL, 1)";

    private Pipes() {}

    /** A pattern needs no look, since DuckDB matches it with regular files only. */
    static void refuse(JsonNode tree, Database database) {
        Trees.nodesOfType(tree, "BASE_TABLE").stream()
                .filter(table -> table.path("schema_name").asText().isEmpty())
                .forEach(table -> refuse(table.path("table_name").asText()));
        for (JsonNode reference : Trees.nodesOfType(tree, "TABLE_FUNCTION")) {
            String function = reference.at("/function/function_name").asText();
            // Their arguments may be large, or depend on other tables.
            if (NamedFiles.WITHOUT_FILES.matcher(function).matches()) {
                continue;
            }
            // Options may come first if they are named, so the first argument that is no option names the files.
            JsonNode files = reference
                    .at("/function/arguments")
                    .valueStream()
                    .filter(argument -> argument.path("name").asText().isEmpty())
                    .map(argument -> argument.path("expression"))
                    .filter(value -> !value.path("type").asText().equals("COMPARE_EQUAL"))
                    .findFirst()
                    .orElse(null);
            for (String text : files == null ? List.<String>of() : stringsIn(files, database)) {
                switch (function.toLowerCase(Locale.ROOT)) {
                    case "query" -> refuse(ParsedQuery.treeOf(database, text), database);
                    case "json_execute_serialized_sql" -> refuse(Trees.parse(text), database);
                    case "query_table" -> refuse(text.replace("\"", ""));
                    default -> refuse(text);
                }
            }
        }
    }

    private static void refuse(String name) {
        if (isPipeOrDevice(name)) {
            throw new QueryException(("expected a regular file; found that %s is a pipe or a device, which can be"
                            + " read only once. Save its contents to a file, and name that")
                    .formatted(name));
        }
    }

    /** The strings in the value of an argument, however the query computes it. */
    private static List<String> stringsIn(JsonNode argument, Database database) {
        if (argument.has("literal")) {
            return List.of(argument.at("/literal/text").asText());
        }
        if (Trees.nodesOfType(argument, "FUNCTION").stream()
                .anyMatch(call -> call.path("function_name").asText().equalsIgnoreCase("current_setting"))) {
            // The database that computes the name here has other settings than the query's own.
            throw new QueryException("expected a file's name that does not depend on current_setting, since a pipe"
                    + " can be read only once, and the name must be checked first. Write the setting's value");
        }
        JsonNode echo = ParsedQuery.treeOf(database, ECHO);
        echo.withObject("/statements/0/node/from_table/function/arguments/0").set("expression", argument);
        // An error would abort the transaction of the query's own database.
        try (Database scratch = Database.open(SqlOptions.forThreads(1))) {
            scratch.spoil();
            String sql = scratch.text("SELECT json_deserialize_sql(%s)".formatted(Sql.string(echo.toString())));
            return stringsInValue(Trees.parse(scratch.text(sql))).toList();
        } catch (QueryException noConstant) {
            // Then DuckDB takes it for no file's name either.
            return List.of();
        }
    }

    private static Stream<String> stringsInValue(JsonNode value) {
        return value.isTextual()
                ? Stream.of(value.asText())
                : value.valueStream().flatMap(Pipes::stringsInValue);
    }

    private static boolean isPipeOrDevice(String name) {
        String path = name.replaceFirst("^file:(//localhost)?", "");
        try {
            return Files.readAttributes(
                            Path.of(path.startsWith("~") ? System.getProperty("user.home") + path.substring(1) : path),
                            BasicFileAttributes.class)
                    .isOther();
        } catch (IOException | InvalidPathException namesNoFile) {
            return false;
        }
    }
}
