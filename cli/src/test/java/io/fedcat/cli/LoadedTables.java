package io.fedcat.cli;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a table of its own, with a log and a file store, and a directory for its inputs. */
@SuppressWarnings("NullAway.Init") // Each test begins by filling the fields.
abstract class LoadedTables extends OnOneNode {
    String table;
    Path home;

    @BeforeEach
    void nameTheTable(@TempDir Path directory) {
        home = directory;
        table = "t.t" + UUID.randomUUID().toString().replace("-", "");
    }

    /** @param columns as in {@code id long; name string}. The first is the key. */
    Run create(String columns, String more) throws IOException {
        String specs = Stream.of(columns.split("; ", -1))
                .map(column -> column.split(" ", 2))
                .map(words -> "{name: %s, type: '%s', key: %s}"
                        .formatted(words[0], words[1], columns.startsWith(words[0] + " ")))
                .collect(joining(", "));
        return run("table create -f", write("table.yaml", """
        table: %s
        columns: [%s]
        sources: [{name: log, kind: log, lanes: 2, location: log}, {name: files, kind: files, location: files}]
        %s
        """.formatted(table, specs, more)), "--store-dir", home);
    }

    Path write(String name, String text) throws IOException {
        Files.createDirectories(home.resolve(name).getParent());
        return Files.writeString(home.resolve(name), text);
    }

    /** Has DuckDB write a query's rows. */
    Path export(String name, String query, String options) throws SQLException {
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement sql = duckDb.createStatement()) {
            sql.execute("SET TimeZone = 'UTC'; COPY (%s) TO '%s' (%s)".formatted(query, home.resolve(name), options));
        }
        return home.resolve(name);
    }

    Run load(Object... arguments) {
        return run("load " + table, arguments);
    }

    /** The lines of an answer, in which {@code @} stood for the table. */
    List<String> sql(String query) {
        return run("sql --csv", query.replace("@", table))
                .text()
                .lines()
                .skip(1)
                .toList();
    }
}
