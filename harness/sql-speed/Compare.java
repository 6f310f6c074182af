import static java.util.stream.Collectors.joining;

import io.fedcat.client.Credentials;
import io.fedcat.engines.flight.client.RemoteResult;
import io.fedcat.engines.flight.client.SqlServerClient;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Prints the median milliseconds of each query in each way. A first run has its answer checked, and the timed ones their numbers of rows. */
public final class Compare {
    private static final long NANOS_FOR_EACH = 700_000_000;
    private static final Pattern PLACEHOLDER = Pattern.compile("\\{(small|key|(\\d+) keys)}");

    /** Gives each row to the consumer, and returns the nanoseconds that count. */
    private interface Way {
        long ask(String sql, Consumer<List<?>> rows) throws Exception;
    }

    private Compare() {}

    public static void main(String[] arguments) throws Exception {
        URI url = URI.create(System.getenv("FEDCAT_SQL_URL"));
        try (SqlServerClient client = new SqlServerClient(url, Credentials.NONE);
                Connection jdbc = DriverManager.getConnection(
                        "jdbc:arrow-flight-sql://" + url.getAuthority() + "?useEncryption=false&fedcat-jvm-zone=UTC");
                Connection plain = plainDuckDb()) {
            Map<String, Way> ways = Map.of(
                    "DuckDB", through(plain),
                    "client", through(client),
                    "jdbc", through(jdbc),
                    "command", command(arguments[1], "sql", "--csv"),
                    "local", command(arguments[1], "sql", "--csv", "--local"));
            for (String line : Files.readAllLines(Path.of(arguments[0]))) {
                String[] query = line.split("\\|", 2);
                if (Pattern.compile(arguments[2]).matcher(query[0]).find()) {
                    System.out.printf("%-28s", query[0]);
                    for (String way : ("DuckDB " + arguments[3]).split(" ")) {
                        System.out.printf("  %s %7s", way, time(query[1], ways.get(way), ways.get("DuckDB")));
                    }
                    System.out.println();
                }
            }
        }
    }

    private static String time(String template, Way way, Way plain) throws Exception {
        Random random = new Random();
        String first = filled(template, random);
        boolean isRight = sum(first, way, true) == sum(first, plain, true);
        List<Long> times = new ArrayList<>();
        for (long spent = 0; spent < NANOS_FOR_EACH || times.size() < 3; spent += times.get(times.size() - 1)) {
            String sql = filled(template, random);
            AtomicLong rows = new AtomicLong();
            times.add(way.ask(sql, row -> rows.incrementAndGet()));
            isRight &= rows.get() == sum(sql, plain, false);
        }
        times.sort(null);
        return isRight ? "%.1f".formatted(times.get(times.size() / 2) / 1e6) : "WRONG";
    }

    private static String filled(String template, Random random) {
        return PLACEHOLDER.matcher(template).replaceAll(found -> random.ints(
                        found.group(2) == null ? 1 : Integer.parseInt(found.group(2)),
                        0,
                        found.group(1).equals("small") ? 6 : 100_000)
                .mapToObj(Integer::toString)
                .collect(joining(",")));
    }

    /** Of a hash of each row's text, or else of one for each row. */
    private static long sum(String sql, Way way, boolean ofHashes) throws Exception {
        AtomicLong sum = new AtomicLong();
        way.ask(sql, row -> sum.addAndGet(ofHashes ? new Random(textOf(row).hashCode()).nextLong() : 1));
        return sum.get();
    }

    private static String textOf(List<?> row) {
        return row.stream()
                .map(value -> value instanceof OffsetDateTime time ? time.toInstant() : value)
                .map(value -> value instanceof Timestamp time ? time.toInstant() : value)
                .map(value -> Objects.toString(value, ""))
                .collect(joining(","));
    }

    private static Connection plainDuckDb() throws Exception {
        Connection database = DriverManager.getConnection("jdbc:duckdb:");
        try (Statement sql = database.createStatement();
                DirectoryStream<Path> files = Files.newDirectoryStream(Path.of(""), "*.parquet")) {
            sql.execute("CREATE SCHEMA t; SET parquet_metadata_cache = true; SET threads = "
                    + Runtime.getRuntime().availableProcessors());
            for (Path file : files) {
                sql.execute("CREATE VIEW t.%s AS FROM '%s'".formatted(file.toString().replace(".parquet", ""), file));
            }
        }
        return database;
    }

    private static Way through(Connection connection) {
        return (sql, rows) -> {
            long start = System.nanoTime();
            try (Statement statement = connection.createStatement();
                    ResultSet result = statement.executeQuery(sql)) {
                boolean[] isTime = new boolean[result.getMetaData().getColumnCount()];
                for (int column = 0; column < isTime.length; column++) {
                    int type = result.getMetaData().getColumnType(column + 1);
                    isTime[column] = type == Types.TIMESTAMP || type == Types.TIMESTAMP_WITH_TIMEZONE;
                }
                while (result.next()) {
                    List<Object> row = new ArrayList<>(isTime.length);
                    for (int column = 1; column <= isTime.length; column++) {
                        row.add(isTime[column - 1] ? result.getTimestamp(column) : result.getObject(column));
                    }
                    rows.accept(row);
                }
            }
            return System.nanoTime() - start;
        };
    }

    private static Way through(SqlServerClient client) {
        return (sql, rows) -> {
            long start = System.nanoTime();
            try (RemoteResult result = client.query(sql, null)) {
                Stream.generate(result::next).takeWhile(Objects::nonNull).forEach(rows);
            }
            return System.nanoTime() - start;
        };
    }

    private static Way command(String... words) {
        return (sql, rows) -> {
            Path out = Path.of("out.csv");
            ProcessBuilder command = new ProcessBuilder(words)
                    .redirectInput(Files.writeString(Path.of("in.sql"), sql).toFile())
                    .redirectOutput(out.toFile())
                    .redirectError(Redirect.INHERIT);
            long start = System.nanoTime();
            if (command.start().waitFor() != 0) {
                throw new IllegalStateException("the command failed");
            }
            long took = System.nanoTime() - start;
            try (Stream<String> lines = Files.lines(out)) {
                lines.skip(1).forEach(line -> rows.accept(List.of(line)));
            }
            return took;
        };
    }
}
