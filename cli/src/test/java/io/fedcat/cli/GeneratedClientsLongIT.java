package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.local.LocalCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.sqlite.JDBC;

/** Generated statements must have DuckDB's rows, counts and refusals, whichever client sends them. */
@Timeout(600)
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class GeneratedClientsLongIT {
    private static final int STATEMENTS = 24;
    private static final String REFUSED = "refused: ";
    private static final String ALL = "SELECT url_encode(t::varchar) FROM n.t ORDER BY 1";
    private static final List<String> GAPS = List.of(" ", "\n", " /* ? ; /* ' */ ; DELETE FROM n.t; */ ", " -- ?; '\n");

    /** @param same what DuckDB is given instead */
    private record Part(String sql, String same, List<Object> parameters) {
        static Part of(String sql) {
            return new Part(sql, sql, List.of());
        }

        static Part bound(String sql, Object value) {
            return new Part(sql, sql.replace("?", "'" + value.toString().replace("'", "''") + "'"), List.of(value));
        }

        Part and(Part next) {
            return new Part(
                    sql + next.sql,
                    same + next.same,
                    Stream.concat(parameters.stream(), next.parameters.stream()).toList());
        }
    }

    private static final Map<String, List<Part>> VALUES = new TreeMap<>(Map.of(
            "id",
                    List.of(
                            Part.of("1"),
                            Part.of("'02'"),
                            Part.of("1e0"),
                            Part.of("9007199254740993"),
                            Part.bound("?", 3L)),
            "\"s\"",
                    List.of(
                            Part.of("$q$;'$q$"),
                            Part.of("e'\\';'"),
                            Part.of("2.50"),
                            Part.of("DEFAULT"),
                            Part.bound("?", "é'); --\\n")),
            "tags",
                    List.of(
                            Part.of("['a;', NULL]"),
                            Part.of("[1.50]"),
                            Part.of("NULL"),
                            Part.bound("[?::varchar]", "]"),
                            Part.bound("?::varchar", "[\"x\"]"))));
    private static final List<Part> CONDITIONS = List.of(
            Part.of("WHERE id = 1"),
            Part.bound("WHERE n.t.id > ?", 2L),
            Part.of("WHERE to_json(t)::varchar LIKE '%]}'"),
            Part.bound("WHERE s IS DISTINCT FROM ?", "2.50"),
            Part.of("WHERE EXISTS (SELECT t.* INTERSECT (FROM n.t ORDER BY ALL LIMIT 1))"),
            Part.of("WHERE id = max(id)"));

    private enum Client {
        COMMAND,
        COMMAND_ON_THE_SERVER,
        SCRIPT,
        JDBC,
        ADBC
    }

    @TempDir
    static Path dir;

    private static LocalCluster cluster;
    private static SqlServerProcess server;
    private static Process adbc;

    private Random random;
    private Client client;

    @BeforeAll
    static void start() throws IOException {
        cluster = LocalCluster.in(dir.resolve("cluster")).secured().nodes(1).start();
        run("table create -f", Files.writeString(dir.resolve("table.yaml"), """
                table: n.t
                columns: [{name: id, type: long}, {name: s, type: string}, {name: tags, type: list<string>}]
                sources: [{name: files, kind: files, location: files}]
                """), "--store-dir", dir)
                .text();
        Files.writeString(dir.resolve("a.csv"), "id,s\n1,a\n3,\n");
        server = new SqlServerProcess(cluster, "--locations " + dir);
        adbc = server.adbc();
        cluster.own(adbc.toHandle());
    }

    @AfterAll
    static void stop() {
        adbc.destroyForcibly();
        server.close();
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource
    void statementsAgreeWithDuckDb(Client which) throws IOException, SQLException {
        client = which;
        random = new Random(which.name().hashCode());
        run("sql", "DELETE FROM n.t").text();
        int saved = 0;
        try (Connection model = DriverManager.getConnection("jdbc:duckdb:")) {
            update(model, "CREATE SCHEMA n; CREATE TABLE n.t (id bigint, s varchar, tags varchar[])");
            for (int number = 0; number < STATEMENTS; number++) {
                Part statement = statement(number);
                String expected = update(model, statement.same());
                if (expected.startsWith(REFUSED)) {
                    assertThat(send(statement)).as(statement.sql()).startsWith(REFUSED);
                } else {
                    assertThat(send(statement)).as(statement.sql()).isEqualTo(expected);
                    saved++;
                }
                assertThat(run("sql --csv", ALL).text().lines().skip(1))
                        .as(statement.sql())
                        .isEqualTo(rowsOf(model));
            }
        }
        assertThat(saved).isBetween(STATEMENTS / 2, STATEMENTS - 1);
    }

    /** Given another text, it would run the prepared one again. */
    @Test
    void adbcCannotPrepareAStatementThatChangesRows() throws IOException {
        run("sql", "DELETE FROM n.t").text();

        assertThat(byAdbc("INSERT INTO n.t (id) VALUES (1)", " prepared"))
                .startsWith(REFUSED)
                .contains("do not call prepare()");
        assertThat(run("sql --csv", ALL).text().lines().skip(1)).isEmpty();
    }

    private Part statement(int number) {
        Part condition = CONDITIONS.get(number / 4 % CONDITIONS.size());
        String column = pick(List.copyOf(VALUES.keySet()));
        return switch (number % 4) {
            case 0 ->
                spaced(
                        "INSERT INTO",
                        "n.t",
                        "(" + String.join(",", VALUES.keySet()) + ")",
                        "VALUES",
                        row(),
                        ",",
                        row(),
                        ",",
                        row());
            case 1 ->
                spaced(
                        "UPDATE",
                        "\"n\".t",
                        "SET",
                        column,
                        "=",
                        pick(requireNonNull(VALUES.get(column))),
                        pick(CONDITIONS));
            case 2 ->
                spaced(
                        "WITH r AS (FROM",
                        client == Client.COMMAND || client == Client.SCRIPT ? "'" + dir.resolve("a.csv") + "'" : "n.t",
                        "WHERE id =",
                        Part.bound("?", 3L),
                        ") INSERT INTO n.t BY NAME FROM r");
            default -> spaced("DELETE", "FROM", "n.t", condition);
        };
    }

    private Part row() {
        Part values = VALUES.values().stream()
                .map(this::pick)
                .reduce((some, next) -> spaced(some, ",", next))
                .orElseThrow();
        return spaced("(", values, ")");
    }

    private Part spaced(Object... parts) {
        return Stream.of(parts)
                .map(part -> Part.of(pick(GAPS)).and(part instanceof Part whole ? whole : Part.of(part.toString())))
                .reduce(Part.of(""), Part::and);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Returns its count of rows, or its refusal. */
    private String send(Part statement) throws IOException, SQLException {
        return switch (client) {
            case COMMAND -> outcomeOf(run("sql --csv --", statement.same()));
            case COMMAND_ON_THE_SERVER ->
                outcomeOf(run("sql --csv --server " + server.url() + " --", statement.same()));
            case SCRIPT -> outcomeOf(script("SELECT ';';" + statement.same() + pick(GAPS) + ";" + pick(GAPS)));
            case JDBC -> byJdbc(statement);
            case ADBC -> byAdbc(statement.same(), "");
        };
    }

    private static Run script(String text) {
        InputStream usual = System.in;
        System.setIn(new ByteArrayInputStream(text.getBytes(UTF_8)));
        try {
            return run("sql --csv");
        } finally {
            System.setIn(usual);
        }
    }

    private static String byJdbc(Part statement) throws IOException, SQLException {
        try (Connection jdbc = server.jdbcForStatements()) {
            if (statement.parameters().isEmpty()) {
                return update(jdbc, statement.sql());
            }
            try (PreparedStatement prepared = jdbc.prepareStatement(statement.sql())) {
                for (int at = 0; at < statement.parameters().size(); at++) {
                    prepared.setObject(at + 1, statement.parameters().get(at));
                }
                prepared.addBatch();
                return String.valueOf(prepared.executeBatch()[0]);
            } catch (SQLException | RuntimeException refusal) {
                return REFUSED + refusal;
            }
        }
    }

    private static String byAdbc(String sql, String how) throws IOException {
        adbc.outputWriter(UTF_8)
                .append(Base64.getEncoder().encodeToString(sql.getBytes(UTF_8)) + how + "\n")
                .flush();
        return adbc.inputReader(UTF_8)
                .lines()
                .filter(line -> line.startsWith("outcome: "))
                .findFirst()
                .orElseThrow()
                .replaceFirst("outcome: ", "");
    }

    private static String outcomeOf(Run run) {
        return run.exitCode() == 0 ? run.out().lines().reduce("", (earlier, last) -> last) : REFUSED + run.err();
    }

    private static String update(Connection connection, String sql) {
        try (Statement statement = connection.createStatement()) {
            return String.valueOf(statement.executeUpdate(sql));
        } catch (SQLException refusal) {
            return REFUSED + refusal;
        }
    }

    private static List<String> rowsOf(Connection model) throws SQLException {
        List<String> lines = new ArrayList<>();
        try (Statement query = model.createStatement()) {
            for (ResultSet rows = query.executeQuery(ALL); rows.next(); ) {
                lines.add(rows.getString(1));
            }
        }
        return lines;
    }

    private static Run run(String line, Object... more) {
        return Run.of(
                "--catalog %s %s %s".formatted(cluster.catalogUrl(), SqlServerProcess.asOperator(cluster), line), more);
    }
}
