package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.client.ClientOptions;
import io.fedcat.engines.duckdb.SqlOptions;
import io.fedcat.engines.flight.server.Listener;
import io.fedcat.engines.flight.server.QueryLimits;
import io.fedcat.engines.flight.server.SqlServer;
import io.fedcat.local.Rehearsal;
import io.fedcat.stores.AllowedLocations;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Runs {@code fedcat sql} on a catalog and a SQL server of its own, on loopback, so that the JVM can record the classes that the command
 * loads. {@code bin/fedcat} runs this after a build, with an empty directory as the argument.
 */
public final class SqlRehearsal {
    private static final String TABLE = """
            table: rehearsal.t
            columns: [{name: id, type: long}, {name: note, type: string}]
            sources: [{name: files, kind: files, location: '%s'}]
            """;

    private static final String CHANGES =
            "INSERT INTO rehearsal.t VALUES (1, 'a'), (2, 'b'); DELETE FROM rehearsal.t WHERE id = 1; FROM rehearsal.t";

    private SqlRehearsal() {}

    public static void main(String[] arguments) {
        try {
            play(Path.of(arguments[0]));
        } catch (IOException | InterruptedException | RuntimeException | LinkageError e) {
            e.printStackTrace();
            Runtime.getRuntime().halt(1);
        }
        Runtime.getRuntime().halt(0);
    }

    private static void play(Path directory) throws IOException, InterruptedException {
        String url = Rehearsal.startVoters(directory, "a").get(0).toString();
        Path table = Files.writeString(
                directory.resolve("table.yaml"),
                TABLE.formatted(directory.resolve("files").toString().replace("'", "''")));
        run("table", "create", "--catalog", url, "--timeout", "30s", "-f", table.toString());
        run("sql", "--catalog", url, "--local", CHANGES);
        try (SqlServer server = new SqlServer(
                ClientOptions.parse(url),
                AllowedLocations.ANY,
                new Listener("127.0.0.1", 0, null, false),
                new QueryLimits(1, SqlOptions.forThreads(1), 1, Duration.ofMinutes(1)))) {
            run(
                    "sql",
                    "--catalog",
                    url,
                    "--server",
                    server.url(),
                    "SELECT 1, count(*), 'a', 1.5, 1e0, now(), today(), true");
        }
    }

    private static void run(String... arguments) {
        PrintWriter out = new PrintWriter(System.out, true, UTF_8);
        if (Fedcat.run(out, out, arguments) != 0) {
            throw new IllegalStateException("A command of the rehearsal failed");
        }
    }
}
