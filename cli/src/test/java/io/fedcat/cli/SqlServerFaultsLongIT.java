package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.engines.flight.client.RemoteResult;
import io.fedcat.engines.flight.client.SqlServerClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.Signals;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** How calls end when {@code fedcat sql-server} is full or silent, or a runner is. */
@Timeout(120)
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class SqlServerFaultsLongIT {
    @TempDir
    static Path dir;

    private static LocalCluster cluster;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.in(dir.resolve("cluster"))
                .nodes(1)
                .heap("256m")
                .secured()
                .start();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aStatementThatGotNoSlotIsKnownNotToBeSaved() throws IOException, SQLException {
        try (SqlServerProcess server = serve("--max-queries 1");
                Connection jdbc = server.jdbcForStatements()) {
            Statement endless = jdbc.createStatement();
            assertThat(endless.executeQuery("FROM range(100000000000000)").next())
                    .isTrue();

            sql(server, "DELETE FROM port.moves").assertFailed(ExitCode.FAILED, "too many queries");
            endless.cancel();
        }
    }

    @Test
    void aFrozenRunnerIsReplaced() throws IOException, InterruptedException {
        try (SqlServerProcess server = serve("--query-timeout 90s")) {
            Signals.freeze(onlyRunnerOf(server).pid());

            assertThat(sql(server, "SELECT 1 AS a").text()).isEqualTo("a\n1\n");
        }
    }

    @Test
    void aRunnerThatFreezesAsItStartsIsReplaced() throws IOException, InterruptedException {
        try (SqlServerProcess server = serve("--query-timeout 90s")) {
            ProcessHandle spare = onlyRunnerOf(server);
            spare.destroyForcibly();
            spare.onExit().join();
            CompletableFuture<Run> query = CompletableFuture.supplyAsync(() -> sql(server, "SELECT 1 AS a"));

            Optional<ProcessHandle> starting = Optional.empty();
            while (starting.isEmpty()) {
                starting = server.handle()
                        .children()
                        .filter(child -> child.info().commandLine().orElse("").contains("RunnerMain"))
                        .min(Comparator.comparingLong(ProcessHandle::pid));
            }
            Signals.freeze(starting.get().pid());

            assertThat(query)
                    .succeedsWithin(Duration.ofSeconds(90))
                    .extracting(Run::text)
                    .isEqualTo("a\n1\n");
        }
    }

    @Test
    void aQueryFailsOnceItsOnlyServerFallsSilent() throws IOException, InterruptedException {
        try (SqlServerProcess server = serve("--max-queries 1");
                SqlServerClient client = new SqlServerClient(
                        URI.create(server.url()), cluster.clientOptions().credentials());
                RemoteResult rows = client.query("FROM range(100000000000000)", null)) {
            assertThat(rows.next()).isNotNull();
            Signals.freeze(server.handle().pid());
            try {
                assertThatThrownBy(() -> {
                            while (rows.next() != null) {}
                        })
                        .hasMessageContaining("has been silent");
            } finally {
                server.handle().destroyForcibly();
            }
        }
    }

    /** DuckDB computes this constant for hours while it plans, where it cannot be interrupted. */
    @Test
    void aQueryThatCannotBeInterruptedGetsNoTimeBeyondItsLimit() throws IOException {
        try (SqlServerProcess server = serve("--query-timeout 2s");
                SqlServerClient client = new SqlServerClient(
                        URI.create(server.url()), cluster.clientOptions().credentials())) {
            ProcessHandle runner = onlyRunnerOf(server);
            try (RemoteResult rows =
                    client.query("SELECT levenshtein(repeat('a', 3000000), repeat('b', 3000000))", null)) {
                assertThatThrownBy(rows::next).hasMessageContaining("limit of 2 s");
            }

            assertThat(runner.onExit()).succeedsWithin(Duration.ofMillis(1700));
        }
    }

    private static SqlServerProcess serve(String options) throws IOException {
        return new SqlServerProcess(cluster, options + " --locations " + dir);
    }

    private static ProcessHandle onlyRunnerOf(SqlServerProcess server) {
        return server.handle().children().findAny().orElseThrow();
    }

    private static Run sql(SqlServerProcess server, String sql) {
        return Run.of(SqlServerProcess.asOperator(cluster) + " sql --csv --server " + server.url(), sql);
    }
}
