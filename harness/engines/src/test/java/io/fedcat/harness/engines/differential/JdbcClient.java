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
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The SQL server, through fedcat-jdbc.jar in a process outside UTC. Every constant of a query is a bound parameter. */
final class JdbcClient implements Engine {
    /** A placeholder that still has its setter and its value. */
    private static final Pattern PARAMETER = Pattern.compile("\\?\\{(\\w+ [\\w+/=]*)}");

    private final Process process;
    private final PrintWriter queries;
    private final BufferedReader answers;

    JdbcClient(LocalCluster catalog, String server, HostSettings host, Path log) throws IOException {
        process = host.applyTo(new ProcessBuilder(
                                Jvm.JAVA.toString(),
                                "-Xmx256m",
                                "-XX:TieredStopAtLevel=1",
                                "-XX:+UseSerialGC",
                                "--add-opens=java.base/java.nio=ALL-UNNAMED",
                                "-cp",
                                "../../engines/jdbc/target/fedcat-jdbc.jar",
                                "src/test/resources/JdbcLines.java",
                                "jdbc:fedcat://" + server)
                        .redirectError(log.toFile()))
                .start();
        catalog.own(process.toHandle());
        queries = new PrintWriter(process.outputWriter(UTF_8), true);
        answers = process.inputReader(UTF_8);
    }

    /** Every value is bound in its own class, and with no cast. */
    static String placeholder(Object value, ScalarType type) {
        return "?{%s %s}".formatted(type.kind().name(), encode(SqlValues.text(value)));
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
