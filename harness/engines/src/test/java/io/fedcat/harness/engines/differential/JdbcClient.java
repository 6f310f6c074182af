package io.fedcat.harness.engines.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.fedcat.harness.engines.Engine;
import io.fedcat.harness.engines.HostSettings;
import io.fedcat.local.Exits;
import io.fedcat.local.Jvm;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.schema.ScalarType;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The SQL server, through the stock JDBC driver in a process outside UTC. Every constant of a query is a bound parameter. */
final class JdbcClient implements Engine {
    /** A placeholder that still has its setter and its value. */
    private static final Pattern PARAMETER = Pattern.compile("\\?\\{(\\w+ [\\w+/=]*)}");

    private final Process process;
    private final PrintWriter queries;
    private final BufferedReader answers;

    JdbcClient(LocalCluster catalog, String server, HostSettings host, Path log) throws IOException {
        String driver = Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .filter(jar -> jar.contains("flight-sql-jdbc-driver"))
                .findAny()
                .orElseThrow();
        process = host.applyTo(new ProcessBuilder(
                                Jvm.JAVA.toString(),
                                "-Xmx256m",
                                "-XX:TieredStopAtLevel=1",
                                "-XX:+UseSerialGC",
                                "--add-opens=java.base/java.nio=ALL-UNNAMED",
                                "-cp",
                                driver,
                                "src/test/resources/JdbcLines.java",
                                "jdbc:arrow-flight-sql://" + server)
                        .redirectError(log.toFile()))
                .start();
        catalog.own(process.toHandle());
        queries = new PrintWriter(process.outputWriter(UTF_8), true);
        answers = process.inputReader(UTF_8);
    }

    /** Binds a value as {@code docs/sql-server.md} says to. */
    static String placeholder(Object value, ScalarType type) {
        String typed = "?{%s %s}".formatted(type.kind().name(), encode(SqlValues.text(value)));
        String text = "?{STRING %s}::varchar::%s".formatted(encode(SqlValues.text(value)), type);
        return switch (type.kind()) {
            case LONG -> typed + "::bigint";
            case DECIMAL -> typed + "::" + type;
            case DATE -> isPlainInEveryZone((LocalDate) value) ? typed : text;
            case TIME -> ((LocalTime) value).get(ChronoField.NANO_OF_SECOND) == 0 ? typed : text;
            case TIMESTAMP ->
                ((LocalDateTime) value).get(ChronoField.NANO_OF_SECOND) == 0
                                && isPlainInEveryZone(((LocalDateTime) value).toLocalDate())
                        ? typed
                        : text;
            case TIMESTAMPTZ, NESTED -> text;
            case BOOLEAN, INT, FLOAT, DOUBLE, STRING, UUID, BINARY -> typed;
        };
    }

    /** JDBC's own classes cannot hold a day or an hour that the client's calendar or zone has skipped. */
    private static boolean isPlainInEveryZone(LocalDate day) {
        return !List.of("1582-10-10", "1883-11-18", "2011-12-30", "2027-03-14", "2027-10-03")
                .contains(day.toString());
    }

    @Override
    public List<List<@Nullable String>> query(String sql) {
        return run("newest", sql);
    }

    @Override
    public List<List<@Nullable String>> queryAt(long version, String sql) {
        return run(Long.toString(version), sql);
    }

    @Override
    public List<List<@Nullable String>> queryFiles(Path directory, String sql) {
        throw new UnsupportedOperationException("the SQL server reads only tables");
    }

    @Override
    public void close() {
        Exits.kill(process);
    }

    private synchronized List<List<@Nullable String>> run(String version, String sql) {
        String parameters = PARAMETER
                .matcher(sql)
                .results()
                .map(found -> " " + found.group(1))
                .collect(joining());
        String plain = TABLE.matcher(PARAMETER.matcher(sql).replaceAll("?")).replaceAll("$1");
        queries.println(version + " " + encode(plain) + parameters);
        String answer;
        try {
            answer = requireNonNull(answers.readLine(), "the JDBC client has ended");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (answer.startsWith("error: ")) {
            throw new IllegalStateException(answer);
        }
        List<String> rows = List.of(answer.split(";", -1));
        return rows.subList(0, rows.size() - 1).stream()
                .map(JdbcClient::valuesOf)
                .toList();
    }

    private static List<@Nullable String> valuesOf(String row) {
        List<@Nullable String> values = new ArrayList<>();
        for (String value : row.split(",", -1)) {
            values.add(value.equals("-") ? null : new String(Base64.getDecoder().decode(value), UTF_8));
        }
        return values;
    }

    private static String encode(String text) {
        return Base64.getEncoder().encodeToString(text.getBytes(UTF_8));
    }
}
