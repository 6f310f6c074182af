package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.fedcat.local.LocalCluster;
import io.fedcat.local.Signals;
import io.fedcat.local.net.Port;
import java.io.IOException;
import java.lang.reflect.Method;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.Date;
import java.sql.DriverManager;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLTimeoutException;
import java.sql.Statement;
import java.sql.Time;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TimeZone;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code jdbc:fedcat://} runs each statement once, and changes no value. */
@Timeout(300)
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class OwnJdbcDriverIT {
    private static final TimeZone USUAL_ZONE = TimeZone.getDefault();

    /** @param extremes are taken before any random value */
    private record Column(String type, Function<Random, Object> random, List<Object> extremes) {
        Column(String type, Function<Random, Object> random, Object... extremes) {
            this(type, random, List.of(extremes));
        }

        String name() {
            return "c_" + type.replaceAll("\\W", "");
        }

        @Nullable
        Object value(int row, Random chance) {
            return row < extremes.size() ? extremes.get(row) : chance.nextInt(4) == 0 ? null : random.apply(chance);
        }
    }

    private static final List<Column> COLUMNS = List.of(
            new Column("boolean", Random::nextBoolean),
            new Column("int", Random::nextInt, Integer.MIN_VALUE, Integer.MAX_VALUE),
            new Column("long", Random::nextLong, Long.MIN_VALUE, Long.MAX_VALUE, (1L << 53) + 1),
            new Column("float", Random::nextFloat, Float.MIN_VALUE, -0f, Float.NaN, Float.NEGATIVE_INFINITY),
            new Column("double", Random::nextGaussian, Double.MAX_VALUE, -0d, Double.NaN, Double.MIN_VALUE),
            new Column(
                    "decimal(38,9)",
                    chance -> BigDecimal.valueOf(chance.nextLong(), 9),
                    new BigDecimal("-" + "9".repeat(29) + ".999999999"),
                    BigDecimal.valueOf(0, 9),
                    BigDecimal.valueOf(1, 9)),
            new Column(
                    "string", chance -> "s" + chance.nextInt(), "", "NULL:", "DATE:1", "'; -- ? $1", "é\u00a0😀\n\\"),
            new Column("uuid", chance -> new UUID(chance.nextLong(), chance.nextLong())),
            new Column("binary", chance -> new byte[] {(byte) chance.nextInt(), 0, -1}, (Object) new byte[0]),
            new Column(
                    "date",
                    chance -> LocalDate.ofEpochDay(chance.nextInt(-700_000, 2_900_000)),
                    Stream.of("0001-01-01", "1582-10-10", "1969-12-31", "1967-05-28", "2011-12-30", "9999-12-31")
                            .map(LocalDate::parse)
                            .toArray()),
            new Column(
                    "time",
                    chance -> LocalTime.ofNanoOfDay(chance.nextLong(86_400_000_000L) * 1000),
                    LocalTime.MIDNIGHT,
                    LocalTime.parse("23:59:59.999999")),
            new Column(
                    "timestamp",
                    chance -> LocalDateTime.ofInstant(instant(chance), ZoneOffset.UTC),
                    Stream.of("1582-10-10T10:00", "1969-12-31T23:59:59.999999", "2027-03-14T02:30", "2011-12-30T12:00")
                            .map(LocalDateTime::parse)
                            .toArray()),
            new Column(
                    "timestamptz",
                    OwnJdbcDriverIT::instant,
                    Stream.of("0001-01-01T00:00:00Z", "2026-11-01T05:30:00Z", "2026-11-01T06:30:00.000001Z")
                            .map(Instant::parse)
                            .toArray()));

    @TempDir
    static Path dir;

    private static LocalCluster cluster;
    private static SqlServerProcess server;
    private static Connection jdbc;
    private static int tables;

    @BeforeAll
    static void start() throws IOException, SQLException {
        cluster = LocalCluster.in(dir.resolve("cluster"))
                .nodes(1)
                .heap("256m")
                .secured()
                .start();
        server = new SqlServerProcess(cluster, "--locations " + dir);
        jdbc = server.jdbcForStatements();
    }

    @AfterEach
    void restoreZone() {
        TimeZone.setDefault(USUAL_ZONE);
    }

    @AfterAll
    static void stop() throws SQLException {
        jdbc.close();
        server.close();
        cluster.close();
    }

    /** One table is written through parameters and the other through literals. The command, which has no JDBC, compares them. */
    @ParameterizedTest
    @ValueSource(strings = {"UTC", "America/New_York", "Pacific/Apia", "Asia/Kolkata"})
    void everyValueIsStoredFoundAndReadAsItsLiteralIs(String zone) throws IOException, SQLException {
        String columns = COLUMNS.stream()
                .map(column -> "{name: %s, type: '%s'}".formatted(column.name(), column.type()))
                .collect(joining(", "));
        String bound = create(columns);
        String written = create(columns);
        Random chance = new Random(zone.hashCode());
        List<List<@Nullable Object>> rows = IntStream.range(0, 40)
                .mapToObj(row ->
                        COLUMNS.stream().map(each -> each.value(row, chance)).toList())
                .toList();
        sql("INSERT INTO %s VALUES %s"
                .formatted(
                        written,
                        IntStream.range(0, rows.size())
                                .mapToObj(id -> rows.get(id).stream()
                                        .map(OwnJdbcDriverIT::literal)
                                        .collect(joining(", ", "(" + id + ", ", ")")))
                                .collect(joining(", "))));
        TimeZone.setDefault(TimeZone.getTimeZone(zone));

        try (PreparedStatement insert =
                jdbc.prepareStatement("INSERT INTO %s VALUES (?%s)".formatted(bound, ", ?".repeat(COLUMNS.size())))) {
            for (int id = 0; id < rows.size(); id++) {
                insert.setInt(1, id);
                for (int at = 0; at < COLUMNS.size(); at++) {
                    insert.setObject(at + 2, rows.get(id).get(at));
                }
                insert.addBatch();
                // The second batch is the shorter, so nothing may be left of the first.
                if (id == 29 || id == rows.size() - 1) {
                    insert.executeBatch();
                }
            }
        }
        assertThat(sql("FROM " + bound + " ORDER BY id")).isEqualTo(sql("FROM " + written + " ORDER BY id"));

        try (Statement statement = jdbc.createStatement()) {
            ResultSet read = statement.executeQuery("FROM " + written + " ORDER BY id");
            for (List<@Nullable Object> row : rows) {
                assertThat(read.next()).isTrue();
                for (int at = 0; at < COLUMNS.size(); at++) {
                    Object value = row.get(at);
                    Class<?> type = value == null ? Object.class : value.getClass();
                    assertThat((Object) read.getObject(COLUMNS.get(at).name(), type))
                            .isEqualTo(value);
                    assertThat(read.wasNull()).isEqualTo(value == null);
                    if (value != null) {
                        assertThat(read.getObject(at + 2).getClass().getName())
                                .isEqualTo(read.getMetaData().getColumnClassName(at + 2));
                    }
                }
            }
            assertThat(read.next()).isFalse();
        }
        String matches = COLUMNS.stream()
                .map(column -> column.name() + " IS NOT DISTINCT FROM ?")
                .collect(joining(" AND "));
        for (int id = 0; id < 10; id++) {
            assertThat(first(
                            "SELECT id FROM " + written + " WHERE " + matches,
                            rows.get(id).toArray()))
                    .isEqualTo(String.valueOf(id));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTC", "America/New_York", "Europe/Rome", "Australia/Lord_Howe"})
    void jdbcsOwnClassesMeanTheClockOfTheJvmOrOfTheirCalendar(String zone) throws IOException, SQLException {
        String table = create("{name: d, type: date}, {name: t, type: time}, {name: ts, type: timestamp},"
                + " {name: tz, type: timestamptz}");
        TimeZone.setDefault(TimeZone.getTimeZone(zone));
        Date day = Date.valueOf("1967-05-28");
        Time time = Time.valueOf("23:00:01");
        Timestamp clock = Timestamp.valueOf("1500-06-01 10:00:00.123456");
        Timestamp moment = Timestamp.from(Instant.parse("2026-11-01T06:30:00.000001Z"));
        Calendar buddhist = Calendar.getInstance(TimeZone.getTimeZone("Asia/Bangkok"), Locale.forLanguageTag("th-TH"));
        Timestamp late = Timestamp.from(Instant.parse("2026-06-01T20:00:00Z"));

        try (PreparedStatement insert = jdbc.prepareStatement("INSERT INTO " + table + " VALUES (?, ?, ?, ?, ?)");
                PreparedStatement update =
                        jdbc.prepareStatement("UPDATE " + table + " SET d = ?, t = ?, ts = ?, tz = ? WHERE id = 2");
                PreparedStatement read = jdbc.prepareStatement("FROM " + table + " ORDER BY id")) {
            insert.setDate(2, day);
            insert.setTime(3, time);
            insert.setTimestamp(4, clock);
            insert.setTimestamp(5, moment);
            for (int id = 1; id <= 2; id++) {
                insert.setInt(1, id);
                assertThat(insert.executeUpdate()).isEqualTo(1);
            }
            update.setDate(1, new Date(late.getTime()), buddhist);
            update.setTime(2, new Time(late.getTime()), buddhist);
            update.setTimestamp(3, late, buddhist);
            update.setTimestamp(4, late, buddhist);
            assertThat(update.executeUpdate()).isEqualTo(1);

            assertThat(sql("SELECT concat_ws('|', d, t, ts, epoch_us(tz)) AS v FROM " + table + " ORDER BY id"))
                    .contains(
                            "1967-05-28|23:00:01|1500-06-01 10:00:00.123456|1793514600000001",
                            "2026-06-02|03:00:00|2026-06-02 03:00:00|1780344000000000");
            ResultSet rows = read.executeQuery();
            assertThat(rows.next()).isTrue();
            assertThat(List.of(rows.getDate(2), rows.getTime(3), rows.getTimestamp(4), rows.getTimestamp(5)))
                    .containsExactly(day, time, clock, moment);
            assertThat(rows.next()).isTrue();
            assertThat(rows.getDate("d", buddhist).getTime()).isEqualTo(late.getTime() - 3 * 3_600_000);
            assertThat(List.of(rows.getTimestamp(4, buddhist), rows.getTimestamp(5, buddhist)))
                    .containsOnly(late);
        }
        assertThat(first("SELECT id FROM " + table + " WHERE tz = ? AND ts = ? AND d = ?", moment, clock, day))
                .isEqualTo("1");
        assertThat(first("SELECT ?::date::varchar", new Date(clock.getTime()))).isEqualTo("1500-06-01");
    }

    @Test
    void whatAClassCannotHoldIsRefused() throws SQLException {
        TimeZone.setDefault(TimeZone.getTimeZone("America/New_York"));
        try (Statement statement = jdbc.createStatement()) {
            ResultSet row = statement.executeQuery("SELECT DATE '1582-10-10', TIME '10:00:00.000456',"
                    + " TIMESTAMP '2027-03-14 02:30', 4294967297, 1.5, NULL::int, DATE '10000-01-01'");
            assertThat(row.next()).isTrue();

            assertThatThrownBy(() -> row.getDate(1)).isInstanceOf(SQLDataException.class);
            assertThatThrownBy(() -> row.getLong(1)).isInstanceOf(SQLDataException.class);
            assertThatThrownBy(() -> row.getTime(2)).isInstanceOf(SQLDataException.class);
            assertThatThrownBy(() -> row.getTimestamp(3)).isInstanceOf(SQLDataException.class);
            assertThatThrownBy(() -> row.getInt(4)).isInstanceOf(SQLDataException.class);
            assertThatThrownBy(() -> row.getLong(5)).isInstanceOf(SQLDataException.class);
            assertThat(List.<Object>of(row.getLong(4), row.getDouble(5), row.getInt(6), row.getBoolean(6)))
                    .containsExactly(4294967297L, 1.5, 0, false);
            assertThat(row.getObject(7)).isEqualTo(LocalDate.of(10_000, 1, 1));
            ResultSetMetaData about = row.getMetaData();
            assertThat(List.of(about.getColumnType(1), about.getColumnType(3), about.getScale(5)))
                    .containsExactly(Types.DATE, Types.TIMESTAMP, 1);
        }
        assertThatThrownBy(() -> first("SELECT ?", "\ud83d")).isInstanceOf(SQLDataException.class);
        assertThatThrownBy(() -> first("SELECT ?", Instant.ofEpochSecond(0, 1)))
                .hasMessageContaining("whole microseconds");
        assertThatThrownBy(() -> first("SELECT ?", new Timestamp(0))).hasMessageContaining("?::timestamptz");
    }

    @Test
    void nestedValuesAreListsAndMapsOfPlainValues() throws SQLException {
        try (Statement statement = jdbc.createStatement()) {
            ResultSet row = statement.executeQuery(
                    "SELECT ['a', 'b'], {n: 1, days: [DATE '2026-01-02']}, MAP {'k': 9007199254740993}, [1, 2], NULL::int[],"
                            + " [NULL, [1, NULL]], [{a: NULL, b: 'x'}], MAP {'k': NULL}, []::int[]");
            assertThat(row.next()).isTrue();

            assertThat(row.getObject(1)).isEqualTo(List.of("a", "b"));
            assertThat(row.getObject(2)).isEqualTo(Map.of("n", 1, "days", List.of("2026-01-02")));
            assertThat(row.getObject(3)).isEqualTo(Map.of("k", 9007199254740993L));
            assertThat(row.getString(1)).isEqualTo("[\"a\",\"b\"]");
            assertThat((Object[]) row.getArray(4).getArray()).containsExactly(1, 2);
            assertThat(row.getArray(5)).isNull();
            assertThat(row.getObject(6)).isEqualTo(Arrays.asList(null, Arrays.asList(1, null)));
            assertThat(row.getString(7)).isEqualTo("[{\"a\":null,\"b\":\"x\"}]");
            assertThat(row.getObject(8)).isEqualTo(Collections.singletonMap("k", null));
            assertThat(row.getObject(9)).isEqualTo(List.of());
        }
    }

    @Test
    void aStructHasItsNullMembersAndAnInnerMapIsAMap() throws SQLException {
        try (Statement statement = jdbc.createStatement()) {
            ResultSet row = statement.executeQuery(
                    "SELECT {a: NULL::int}, [MAP {'k': 1}, NULL], {m: MAP {2: {x: NULL::date}}}, MAP {'a': MAP {'b': NULL}},"
                            + " [{key: 'k', value: 1}], MAP {[1]: range} FROM range(9000)");
            for (long at = 0; at < 9000; at++) {
                assertThat(row.next()).isTrue();
                assertThat(row.getObject(1)).isEqualTo(Collections.singletonMap("a", null));
                assertThat(row.getObject(2)).isEqualTo(Arrays.asList(Map.of("k", 1), null));
                assertThat(row.getObject(3)).isEqualTo(Map.of("m", Map.of(2, Collections.singletonMap("x", null))));
                assertThat(row.getString(4)).isEqualTo("{\"a\":{\"b\":null}}");
                assertThat(row.getObject(5)).isEqualTo(List.of(Map.of("key", "k", "value", 1)));
                assertThat(row.getObject(6)).isEqualTo(Map.of(List.of(1), at));
            }
        }
    }

    @Test
    void parametersHaveTheTypesOfTheirPlaces() throws IOException, SQLException {
        String table = create("{name: price, type: 'decimal(9,2)'}, {name: tz, type: timestamptz}");
        try (PreparedStatement insert = jdbc.prepareStatement("INSERT INTO " + table + " VALUES (?, ?, ?)");
                PreparedStatement query = jdbc.prepareStatement("FROM " + table + " WHERE tz::date = ?");
                PreparedStatement open = jdbc.prepareStatement("SELECT ?")) {
            ParameterMetaData about = insert.getParameterMetaData();
            assertThat(List.of(about.getParameterType(1), about.getParameterType(2), about.getParameterType(3)))
                    .containsExactly(Types.BIGINT, Types.DECIMAL, Types.TIMESTAMP_WITH_TIMEZONE);
            assertThat(List.of(about.getPrecision(2), about.getScale(2))).containsExactly(9, 2);
            assertThat(query.getParameterMetaData().getParameterClassName(1)).isEqualTo(LocalDate.class.getName());
            assertThat(open.getParameterMetaData().getParameterType(1)).isEqualTo(Types.OTHER);
        }
    }

    @Test
    void aValueIsConvertedToTheTypeThatItsSetterNames() throws SQLException {
        LocalDateTime clock = LocalDateTime.parse("2026-06-01T23:30:01");
        try (PreparedStatement query = jdbc.prepareStatement("SELECT concat_ws('|', ?, ?, ?, ?, ?)")) {
            query.setObject(1, clock.atOffset(ZoneOffset.ofHours(-5)), Types.DATE);
            query.setObject(2, clock, Types.TIME);
            query.setObject(3, clock, Types.VARCHAR);
            query.setObject(4, new BigDecimal("1.55"), Types.OTHER, 0);
            query.setObject(5, "1.55", Types.DECIMAL, 1);
            ResultSet row = query.executeQuery();
            assertThat(row.next()).isTrue();
            assertThat(row.getString(1)).isEqualTo("2026-06-01|23:30:01|2026-06-01T23:30:01|1.55|1.6");
            assertThatThrownBy(() -> query.setObject(1, Instant.EPOCH, Types.DATE))
                    .isInstanceOf(SQLDataException.class);
            assertThatThrownBy(() -> query.setObject(1, clock, Types.BIGINT)).isInstanceOf(SQLDataException.class);
        }
    }

    /** The row's two columns hold the bound value, so each condition is true if it is not refused. */
    @Test
    void aTimestampInAnExpressionIsRightOrRefused() throws IOException, SQLException {
        String table = create("{name: ts, type: timestamp}, {name: tz, type: timestamptz}");
        sql("INSERT INTO " + table + " VALUES (1, '2026-06-01 22:00', '2026-06-02 02:00:00Z')");
        TimeZone.setDefault(TimeZone.getTimeZone("America/New_York"));
        Timestamp bound = Timestamp.valueOf("2026-06-01 22:00:00");
        List<String> conditions = new ArrayList<>(List.of("ts = $1 AND tz = $1", "tz = $1 AND ts = $1"));
        for (String column : List.of("ts", "tz")) {
            Stream.of(
                            "C BETWEEN $1 AND $1",
                            "C IN ($1, NULL)",
                            "C = coalesce($1, C)",
                            "C = greatest($1, C - INTERVAL 1 DAY)",
                            "C = CASE WHEN id = 1 THEN $1 ELSE C END",
                            "C - INTERVAL 1 DAY = $1 - INTERVAL 1 DAY",
                            "C - $1 = INTERVAL 0 DAY",
                            "date_diff('hour', C, $1) = 0",
                            "date_trunc('hour', C) = date_trunc('hour', $1)",
                            "time_bucket(INTERVAL 1 HOUR, C) = time_bucket(INTERVAL 1 HOUR, $1)",
                            "epoch_ms(C) = epoch_ms($1)",
                            "age(C, $1) = INTERVAL 0 DAY",
                            "C = (SELECT $1)",
                            "C IN (SELECT * FROM (VALUES ($1)))",
                            "(id, C) = (1, $1)",
                            "list_contains([$1], C)")
                    .forEach(form -> conditions.add(form.replaceAll("\\bC\\b", column)));
        }
        List<String> wrong = new ArrayList<>();
        for (String condition : conditions) {
            try {
                if (!first("SELECT count(*) FROM " + table + " WHERE " + condition, bound)
                        .equals("1")) {
                    wrong.add(condition);
                }
            } catch (SQLException refusal) {
                assertThat(refusal.getMessage()).as(condition).contains("?::timestamptz");
            }
        }
        assertThat(wrong).isEmpty();
    }

    @Test
    void aChangeCanBeCancelledOrTimeOut() throws IOException, SQLException {
        String table = create("{name: n, type: long}");
        String endless =
                "INSERT INTO " + table + " SELECT 1, count(*) FROM range(100000000000000) WHERE hash(range) = 1";
        try (Statement statement = jdbc.createStatement()) {
            CompletableFuture<Throwable> failure =
                    CompletableFuture.supplyAsync(() -> catchThrowable(() -> statement.executeUpdate(endless)));
            await().pollDelay(Duration.ofSeconds(2))
                    .atMost(Duration.ofSeconds(20))
                    .until(() -> {
                        statement.cancel();
                        return failure.isDone();
                    });
            assertThat(failure.join()).hasMessageContaining("was cancelled");
            assertThat(statement.executeUpdate("INSERT INTO " + table + " VALUES (2, 2)"))
                    .isEqualTo(1);
        }
        try (PreparedStatement insert = jdbc.prepareStatement(endless)) {
            insert.setQueryTimeout(1);
            assertThatThrownBy(insert::executeUpdate)
                    .isInstanceOf(SQLTimeoutException.class)
                    .hasMessageContaining("may or may not have been saved");
        }
        assertThat(first("SELECT sum(id) FROM " + table)).isEqualTo("2");
    }

    @Test
    void aBatchThatLosesItsServerCountsWhatWasSaved() throws IOException, SQLException {
        String table = create("{name: n, type: long}");
        sql("INSERT INTO " + table + " VALUES (1, 0)");
        try (SqlServerProcess doomed = new SqlServerProcess(cluster, "--locations " + dir);
                Connection lost = doomed.jdbcForStatements()) {
            PreparedStatement add = lost.prepareStatement("UPDATE " + table + " SET n = n + ?");
            for (int entry = 0; entry < 5000; entry++) {
                add.setLong(1, 1);
                add.addBatch();
            }
            assertThat(lost.isValid(0)).isTrue();
            CompletableFuture<BatchUpdateException> failure = CompletableFuture.supplyAsync(
                    () -> catchThrowableOfType(BatchUpdateException.class, add::executeBatch));
            await().atMost(Duration.ofMinutes(2)).until(() -> Integer.parseInt(first("SELECT n FROM " + table)) >= 3);
            List<ProcessHandle> runners = doomed.handle().descendants().toList();
            doomed.handle().destroyForcibly();
            runners.forEach(ProcessHandle::destroyForcibly);

            int[] counts = failure.join().getUpdateCounts();
            int inDoubt = "40003".equals(failure.join().getSQLState()) ? 1 : 0;
            assertThat(Integer.parseInt(first("SELECT n FROM " + table)))
                    .isBetween(counts.length, counts.length + inDoubt);
            assertThat(counts).containsOnly(1);
            assertThat(lost.isValid(5)).isFalse();
        }
    }

    @Test
    void aTimeLimitHoldsWhenTheServerIsFrozen() throws IOException, InterruptedException, SQLException {
        try (Connection own = server.jdbcForStatements()) {
            PreparedStatement query = own.prepareStatement("SELECT ?::int");
            query.setInt(1, 1);
            query.setQueryTimeout(1);
            signal("-STOP");
            try {
                assertTimeoutPreemptively(Duration.ofSeconds(40), () -> {
                    assertThatThrownBy(query::executeQuery).isInstanceOf(SQLTimeoutException.class);
                    assertThat(own.isValid(1)).isFalse();
                    query.close();
                });
            } finally {
                signal("-CONT");
            }
            assertThat(own.isValid(0)).isTrue();
        }
    }

    private static void signal(String name) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder(
                                "sh",
                                "-c",
                                "kill %s %s".formatted(name, server.handle().pid()))
                        .start()
                        .waitFor())
                .isZero();
    }

    @Test
    void aBatchRunsEachOfItsEntriesOnce() throws IOException, SQLException {
        String table = create("{name: n, type: long}");
        try (PreparedStatement insert = jdbc.prepareStatement("INSERT INTO " + table + " VALUES (?, 0)");
                PreparedStatement increment = jdbc.prepareStatement("UPDATE " + table + " SET n = n + 1");
                Statement plain = jdbc.createStatement()) {
            for (int id = 1; id <= 200; id++) {
                insert.setLong(1, id);
                insert.addBatch();
                if (id % 100 == 0) {
                    assertThat(insert.executeBatch()).hasSize(100);
                }
            }
            assertThat(insert.executeBatch()).isEmpty();
            for (int times = 0; times < 3; times++) {
                increment.addBatch();
            }
            assertThat(increment.executeBatch()).containsExactly(200, 200, 200);
            assertThat(increment.executeBatch()).isEmpty();
            plain.addBatch("DELETE FROM " + table + " WHERE id = 1");
            plain.addBatch("SELECT 1");
            plain.addBatch("DELETE FROM " + table);
            assertThat(catchThrowableOfType(BatchUpdateException.class, plain::executeBatch)
                            .getUpdateCounts())
                    .containsExactly(1);
            assertThat(plain.executeBatch()).isEmpty();
        }
        assertThat(first("SELECT count(*) || ' ' || sum(n) FROM " + table)).isEqualTo("199 597");
    }

    @Test
    void aFailedBatchSaysWhatWasSavedAndLeavesNothingForTheNext() throws IOException, SQLException {
        String table = create("{name: n, type: long}");
        sql("INSERT INTO " + table + " VALUES (1, 0)");
        try (PreparedStatement add = jdbc.prepareStatement("UPDATE " + table + " SET n = n + ?::bigint")) {
            for (String number : List.of("1", "10", "many", "100")) {
                add.setString(1, number);
                add.addBatch();
            }
            assertThat(catchThrowableOfType(BatchUpdateException.class, add::executeBatch)
                            .getUpdateCounts())
                    .hasSize(2);
            add.setObject(1, "1000", Types.BIGINT);
            assertThat(add.execute()).isFalse();
            assertThat(add.getUpdateCount()).isEqualTo(1);
            add.clearParameters();
            assertThatThrownBy(add::executeUpdate).hasMessageContaining("parameter 1");
        }
        assertThat(first("SELECT n FROM " + table)).isEqualTo("1011");
    }

    @Test
    void aCallThatThrowsHasChangedNothing() throws IOException, SQLException {
        String table = create("{name: n, type: long}, {name: clock, type: time}, {name: day, type: date}");
        sql("INSERT INTO " + table + " (id) VALUES (1)");
        Date day = Date.valueOf("2024-03-05");
        for (Map.Entry<String, Object> misfit : List.of(
                Map.<String, Object>entry("n", day),
                Map.<String, Object>entry("n", new Timestamp(1)),
                Map.<String, Object>entry("clock", day),
                Map.<String, Object>entry("clock", 7L),
                Map.<String, Object>entry("day", 7),
                Map.<String, Object>entry("day", Time.valueOf("00:00:01")))) {
            try (PreparedStatement update =
                    jdbc.prepareStatement("UPDATE %s SET %s = ?".formatted(table, misfit.getKey()))) {
                update.setObject(1, misfit.getValue());
                assertThatThrownBy(update::executeUpdate, "%s", misfit).isInstanceOf(SQLException.class);
            }
        }
        try (Statement plain = jdbc.createStatement();
                PreparedStatement prepared = jdbc.prepareStatement("UPDATE " + table + " SET n = 1")) {
            assertThatThrownBy(() -> plain.executeQuery("UPDATE " + table + " SET n = 1"))
                    .hasMessageContaining("was not run");
            assertThatThrownBy(prepared::executeQuery).hasMessageContaining("was not run");
        }
        assertThatThrownBy(() -> jdbc.setAutoCommit(false)).isInstanceOf(SQLFeatureNotSupportedException.class);
        assertThatThrownBy(jdbc::rollback).isInstanceOf(SQLFeatureNotSupportedException.class);
        assertThat(jdbc.getAutoCommit()).isTrue();
        assertThat(first("SELECT concat(id, n, clock, day) FROM " + table)).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8191, 8192, 20_000})
    void aLimitOnRowsHolds(int most) throws SQLException {
        try (Statement statement = jdbc.createStatement()) {
            statement.setMaxRows(most);
            ResultSet rows = statement.executeQuery("FROM range(100000000000000)");
            assertThat(count(rows)).isEqualTo(most);
            assertThat(rows.next()).isFalse();
        }
    }

    @Test
    void aResultThatWasCancelledOrHasFailedNeverLooksComplete() throws SQLException {
        try (PreparedStatement query = jdbc.prepareStatement("FROM range(?)")) {
            query.setLong(1, 100_000_000_000_000L);
            ResultSet rows = query.executeQuery();
            assertThat(rows.next()).isTrue();
            query.cancel();
            assertThatThrownBy(() -> count(rows)).isInstanceOf(SQLException.class);
            assertThatThrownBy(rows::next).isInstanceOf(SQLException.class);

            query.setLong(1, 3);
            assertThat(count(query.executeQuery())).isEqualTo(3);
        }
        try (Statement statement = jdbc.createStatement()) {
            assertThatThrownBy(() -> count(
                            statement.executeQuery("SELECT if(range < 900000, 1, error('late')) FROM range(1000000)")))
                    .isInstanceOf(SQLException.class)
                    .hasMessageContaining("late");
        }
    }

    @Test
    void aQueryThatHasSentNoRowCanBeCancelledOrTimeOut() throws SQLException {
        String endless = "SELECT count(*) FROM range(100000000000000) WHERE hash(range) = 1";
        try (Statement statement = jdbc.createStatement()) {
            CompletableFuture<Throwable> failure =
                    CompletableFuture.supplyAsync(() -> catchThrowable(() -> count(statement.executeQuery(endless))));
            await().atMost(Duration.ofSeconds(60)).until(() -> {
                statement.cancel();
                return failure.isDone();
            });
            assertThat(failure.join()).isInstanceOf(SQLException.class);

            statement.setQueryTimeout(1);
            assertThatThrownBy(() -> count(statement.executeQuery(endless))).isInstanceOf(SQLTimeoutException.class);
        }
    }

    @Test
    void aServerThatIsNotThereIsSaidToBe() throws IOException, SQLException {
        try (Port closed = Port.reserveAny();
                Connection none = DriverManager.getConnection("jdbc:fedcat://" + Port.HOST + ":" + closed.number())) {
            assertThatThrownBy(() -> none.prepareStatement("SELECT 1")).hasMessageContaining("could not reach");
        }
    }

    @Test
    void noCallLeadsToArrowsOwnObjects() throws SQLException {
        List<Connection> found = new ArrayList<>(List.of(jdbc.unwrap(Connection.class)));
        found.add(jdbc.getMetaData().getConnection());
        try (Statement statement = jdbc.createStatement()) {
            found.add(statement.executeQuery("SELECT 1").getStatement().getConnection());
        }
        assertThat(found).isEqualTo(Collections.nCopies(3, jdbc));
        assertThat(jdbc.getMetaData().getSchemas().getStatement()).isNull();
    }

    @Test
    void everyCallOfTheMetadataAnswers() throws ReflectiveOperationException, SQLException {
        DatabaseMetaData facts = jdbc.getMetaData();
        for (Method method : DatabaseMetaData.class.getMethods()) {
            if (method.getDeclaringClass() == DatabaseMetaData.class) {
                Object[] arguments = Stream.of(method.getParameterTypes())
                        .map(type -> type == int.class
                                ? 0
                                : type == boolean.class ? false : type == String.class ? "n" : null)
                        .toArray();
                assertThat(method.invoke(facts, arguments)).as(method.getName()).isNotNull();
            }
        }
        assertThat(List.of(
                        facts.storesUpperCaseIdentifiers(), facts.supportsTransactions(), facts.nullsAreSortedHigh()))
                .containsOnly(false);
        assertThat(
                        first(
                                "SELECT list(x ORDER BY x)::varchar || list(x ORDER BY x DESC)::varchar FROM unnest([1, NULL]) t(x)"))
                .isEqualTo("[1, NULL][1, NULL]");
        assertThatThrownBy(() -> jdbc.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE))
                .hasMessageContaining("no transactions");
    }

    @Test
    void columnsAndTypesAreListedAsResultsDescribeThem() throws IOException, SQLException {
        String table = create(COLUMNS.stream()
                .map(column -> "{name: %s, type: '%s'}, ".formatted(column.name(), column.type()))
                .collect(joining("", "", "{name: c_list, type: list<int>}")));
        DatabaseMetaData facts = jdbc.getMetaData();
        try (Statement statement = jdbc.createStatement()) {
            ResultSetMetaData described =
                    statement.executeQuery("FROM " + table).getMetaData();
            ResultSet listed = facts.getColumns(null, "n", table.substring(2), "%");
            for (int column = 1; column <= described.getColumnCount(); column++) {
                assertThat(listed.next()).isTrue();
                assertThat(List.of(
                                listed.getString("COLUMN_NAME"),
                                listed.getInt("DATA_TYPE"),
                                listed.getString(6),
                                listed.getInt("ORDINAL_POSITION")))
                        .isEqualTo(List.of(
                                described.getColumnName(column),
                                described.getColumnType(column),
                                described.getColumnTypeName(column),
                                column));
            }
            assertThat(listed.next()).isFalse();
            assertThat(first(
                            "SELECT count(*) FROM information_schema.columns WHERE table_name = ?", table.substring(2)))
                    .isEqualTo("" + described.getColumnCount());
            assertThat(count(facts.getColumns(null, "n", table.substring(2), "c\\_time%")))
                    .isEqualTo(3);
            for (ResultSet types = facts.getTypeInfo(); types.next(); ) {
                assertThat(statement
                                .executeQuery("SELECT NULL::" + types.getString("TYPE_NAME"))
                                .getMetaData()
                                .getColumnType(1))
                        .as(types.getString("TYPE_NAME"))
                        .isEqualTo(types.getInt("DATA_TYPE"));
            }
        }
    }

    @Test
    void aPlainNameMeansATableOfTheConnectionsNamespaceUnlessAWithClauseHidesIt() throws IOException, SQLException {
        String name = create("{name: note, type: string}").substring(2);
        sql("INSERT INTO n.%s VALUES (7, 'é')".formatted(name));
        String token = Files.readString(server.credentialFile()).strip();
        try (Connection own = server.jdbc(Map.of("token", token, "fedcat-namespace", "n"));
                Statement statement = own.createStatement()) {
            assertThat(own.getSchema()).isEqualTo("n");
            for (String query : List.of(
                    "SELECT id FROM $",
                    "SELECT $.id FROM \"$\" WHERE note = 'é' AND 'FROM $' LIKE '%t%'",
                    "SELECT a.id FROM (SELECT 'é'), $ a JOIN n.$ b USING (id), /* $ */ $ c",
                    "WITH $ AS (SELECT id + 1 AS id FROM $) SELECT id - 1 FROM $",
                    "SELECT (WITH $ AS (SELECT 1 AS id) SELECT id FROM $) * id FROM $",
                    "SELECT id FROM (TABLE $)",
                    "SELECT count(*) + 5 FROM (DESCRIBE $)",
                    "SELECT count(*) + 5 FROM (SUMMARIZE $)")) {
                ResultSet rows = statement.executeQuery(query.replace("$", name));
                assertThat(rows.next()).isTrue();
                assertThat(rows.getInt(1)).as(query).isEqualTo(7);
            }
            PreparedStatement earlier = own.prepareStatement("SELECT id FROM %s WHERE id = ?".formatted(name));
            own.setSchema("other");
            earlier.setLong(1, 7);
            assertThat(count(earlier.executeQuery())).isEqualTo(1);
            assertThatThrownBy(() -> statement.executeQuery("FROM " + name)).hasMessageContaining("other." + name);
            assertThatThrownBy(() -> statement.executeQuery("FROM '/etc/hostname'"))
                    .isInstanceOf(SQLException.class);
            own.setSchema(null);
            assertThatThrownBy(() -> statement.executeQuery("FROM " + name)).hasMessageContaining("namespace.name");
        }
    }

    @Test
    void aNetworkTimeoutEndsTheWaitForAFrozenServer() throws IOException, SQLException, InterruptedException {
        try (Connection own = server.jdbcForStatements()) {
            own.setNetworkTimeout(Runnable::run, 1000);
            Signals.freeze(server.handle().pid());
            try {
                assertThatThrownBy(() -> own.prepareStatement("SELECT 1")).isInstanceOf(SQLTimeoutException.class);
                assertThatThrownBy(() -> own.getMetaData().getSchemas()).isInstanceOf(SQLTimeoutException.class);
                assertThatThrownBy(() -> own.createStatement().executeQuery("SELECT 1"))
                        .isInstanceOf(SQLTimeoutException.class);
            } finally {
                Signals.thaw(server.handle().pid());
            }
        }
    }

    private static int count(ResultSet rows) throws SQLException {
        int count = 0;
        while (rows.next()) {
            count++;
        }
        return count;
    }

    private static Instant instant(Random chance) {
        return Instant.EPOCH.plus(
                chance.nextLong(-60_000_000_000_000_000L, 250_000_000_000_000_000L), ChronoUnit.MICROS);
    }

    private static String literal(@Nullable Object value) {
        if (value instanceof byte[] bytes) {
            return "unhex('%s')".formatted(HexFormat.of().formatHex(bytes));
        }
        if (value instanceof String text) {
            return "decode(%s)".formatted(literal(text.getBytes(UTF_8)));
        }
        String text = value instanceof BigDecimal decimal ? decimal.toPlainString() : String.valueOf(value);
        return value == null ? "NULL" : "'" + text + "'";
    }

    /** The first value of a query's only row. */
    private static String first(String sql, Object... parameters) throws SQLException {
        try (PreparedStatement query = jdbc.prepareStatement(sql)) {
            for (int at = 0; at < parameters.length; at++) {
                query.setObject(at + 1, parameters[at]);
            }
            ResultSet rows = query.executeQuery();
            assertThat(rows.next()).isTrue();
            String value = rows.getString(1);
            assertThat(rows.next()).isFalse();
            return value;
        }
    }

    /** Returns the name of a table with an id and these columns. */
    private static String create(String columns) throws IOException {
        String table = "n.t" + tables++;
        run("table create -f", Files.writeString(dir.resolve(table + ".yaml"), """
                table: %s
                columns: [{name: id, type: long}, %s]
                sources: [{name: files, kind: files, location: "%s"}]
                """.formatted(
                        table, columns, dir.resolve(table))));
        return table;
    }

    private static String sql(String text) {
        // The command sets the JVM's zone.
        TimeZone zone = TimeZone.getDefault();
        try {
            return run("sql --local --json", text);
        } finally {
            TimeZone.setDefault(zone);
        }
    }

    private static String run(String line, Object argument) {
        return Run.of(
                        "--catalog %s %s %s"
                                .formatted(cluster.catalogUrl(), SqlServerProcess.asOperator(cluster), line),
                        argument)
                .text();
    }
}
