package io.fedcat.engines.duckdb;

import static io.fedcat.engines.duckdb.TestCatalog.row;
import static io.fedcat.engines.duckdb.TestTable.FILES;
import static io.fedcat.engines.duckdb.TestTable.LOG;
import static io.fedcat.engines.duckdb.TestTable.ROWS;
import static java.time.ZoneOffset.UTC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.workers.correct.Correction;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stores, workers and the engine also run in other people's JVMs, whose time zone and locale must change no value. */
@Timeout(120)
class ForeignDefaultsIT {
    @RegisterExtension
    static final TestCatalog CATALOG = new TestCatalog();

    private static final long HOURS_OF_2027 = 365 * 24;

    private final Locale usualLocale = Locale.getDefault();
    private final TimeZone usualZone = TimeZone.getDefault();

    @AfterEach
    void restoreDefaults() {
        Locale.setDefault(usualLocale);
        TimeZone.setDefault(usualZone);
    }

    /** Arabic and Thai digits, the Buddhist calendar, the Turkish dotless i, and decimal commas. */
    @ParameterizedTest
    @CsvSource({
        "arabic, ar-EG-u-nu-arab, America/New_York",
        "thai, th-TH-u-ca-buddhist-nu-thai, Australia/Lord_Howe",
        "turkish, tr-TR, Europe/Berlin"
    })
    void everyHourOfAYearReadsTheSameInEveryStore(String name, String locale, String zone) {
        Locale.setDefault(Locale.forLanguageTag(locale));
        TimeZone.setDefault(TimeZone.getTimeZone(zone));
        TestTable table =
                CATALOG.create("t." + name, "INSTANT timestamptz", "wall timestamp", "day date", "fee decimal(9,2)");
        table.put(
                LOG,
                0,
                HOURS_OF_2027 + 1,
                id -> Map.of(
                        "instant",
                        hour(id).toInstant(UTC),
                        "wall",
                        hour(id),
                        "day",
                        hour(id).toLocalDate(),
                        "fee",
                        "1.25"));
        List<List<@Nullable Object>> expected = LongStream.range(0, HOURS_OF_2027)
                .mapToObj(id -> row(hour(id).toInstant(UTC), hour(id), hour(id).toLocalDate(), new BigDecimal("1.25")))
                .toList();
        String query = "SELECT instant, wall, day, fee FROM t." + name + " WHERE year(instant) = 2027 ORDER BY id";

        assertThat(CATALOG.query(query)).as("in the log").containsExactlyElementsOf(expected);
        table.move(LOG, ROWS);
        table.correct(Correction.deletion(Map.of("id", HOURS_OF_2027)));
        assertThat(CATALOG.query(query)).as("in the row store").containsExactlyElementsOf(expected);
        table.move(ROWS, FILES);
        table.foldAndCompact();
        assertThat(CATALOG.query(query)).as("in files").containsExactlyElementsOf(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"date", "timestamp", "timestamptz", "timestamp_s", "timestamp_ms", "timestamp_ns"})
    void anInfiniteTimeIsNotPassedOffAsAFiniteOne(String type) {
        TimeZone.setDefault(TimeZone.getTimeZone(UTC));
        for (String value : List.of("'infinity'::%s", "'-infinity'::%s", "['infinity'::%s]", "['-infinity'::%s]")) {
            assertThatThrownBy(() -> CATALOG.query("SELECT " + value.formatted(type)))
                    .as(value)
                    .hasMessageContaining("varchar");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"'%s'::enum('%<s', 'other')", "['%s'::enum('%<s')]", "{'%s': 1}"})
    void aNameIsRightOrRefused(String value) {
        assertThat(CATALOG.query("SELECT " + value.formatted("是")).toString()).contains("是");
        assertThatThrownBy(() -> CATALOG.query("SELECT " + value.formatted("👍")))
                .hasMessageContaining("varchar");
        assertThat(CATALOG.query("SELECT (%s)::varchar".formatted(value.formatted("👍")))
                        .toString())
                .contains("👍");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'{\"👍\": 1}'::json::variant",
                "['[{\"a👍b\": 1}]'::json::variant]",
                "'{\"a\\u0000b\": 1, \"a\\u0000c\": 2}'::json::variant",
                "'{\"\": 1}'::json::variant",
                "map([{k: 1::variant}, {k: '1'::variant}], [1, 2])"
            })
    void keysInOrBesideAVariantNeedACast(String value) {
        assertThatThrownBy(() -> CATALOG.query("SELECT " + value)).hasMessageContaining("varchar");
        assertThat(CATALOG.query("SELECT (%s)::varchar, [1::variant]".formatted(value)))
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s", "{k: %s}", "[%s]"})
    void aMapLosesNoEntryWhoseKeyDiffersOnlyInItsTag(String key) {
        String first = key.formatted("union_value(a := 1)::union(a int, b int)");
        String second = key.formatted("union_value(b := 1)::union(a int, b int)");

        assertThatThrownBy(() -> CATALOG.query("SELECT map([%s, %s], [1, 2])".formatted(first, second)))
                .hasMessageContaining("varchar");
    }

    @ParameterizedTest
    @ValueSource(strings = {"INVARIANT_ID", "VARIANT", "a VARIANT, b", "it's \"a\" VARIANT)", "MAP(UNION("})
    void aMembersNameIsNotTakenForAType(String name) {
        String quoted = "'" + name.replace("'", "''") + "'";
        assertThat(CATALOG.query("SELECT {%1$s: %1$s::enum(%1$s)}".formatted(quoted)))
                .containsExactly(row(Map.of(name, name)));
        assertThatThrownBy(() -> CATALOG.query("SELECT {%s: 1::variant}".formatted(quoted)))
                .hasMessageContaining("varchar");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0001-01-01T00:00:01",
                "1582-10-10T00:00:01",
                "1582-10-20T00:00:01",
                "1969-12-31T23:59:59.000001",
                "2027-03-14T02:30:01",
                "2027-11-07T06:30:01"
            })
    void aNestedTimestampIsExactInEveryZone(String text) {
        LocalDateTime wall = LocalDateTime.parse(text);
        Instant instant = wall.toInstant(UTC);
        String query = """
                SELECT [w, NULL], {t: t}, map([w, w + INTERVAL 10 DAYS], [[{t: t}], []])
                FROM (SELECT TIMESTAMP '%1$s' AS w, TIMESTAMPTZ '%1$sZ' AS t)""".formatted(text);
        for (String zone : List.of("UTC", "America/New_York")) {
            TimeZone.setDefault(TimeZone.getTimeZone(zone));
            assertThat(CATALOG.query(query))
                    .containsExactly(row(
                            Arrays.asList(wall, null),
                            Map.of("t", instant),
                            Map.of(wall, List.of(Map.of("t", instant)), wall.plusDays(10), List.of())));
        }
    }

    @Test
    void eachRowOfALongResultHasItsOwnNestedTimestamps() {
        TimeZone.setDefault(TimeZone.getTimeZone("America/New_York"));
        assertThat(CATALOG.query(
                        "SELECT [{t: [TIMESTAMP '2027-01-01' + to_hours(range)]}] FROM range(9000) ORDER BY range"))
                .isEqualTo(LongStream.range(0, 9000)
                        .mapToObj(id -> row(List.of(Map.of("t", List.of(hour(id))))))
                        .toList());
    }

    @Test
    void aTimestampInAUnionIsRightOrRefused() {
        String repeatedHour = "SELECT union_value(t := TIMESTAMPTZ '2027-11-07 06:30:00Z')";
        TimeZone.setDefault(TimeZone.getTimeZone(UTC));
        assertThat(CATALOG.query(repeatedHour)).containsExactly(row(Instant.parse("2027-11-07T06:30:00Z")));
        assertThatThrownBy(() -> CATALOG.query("SELECT union_value(t := TIMESTAMP '1582-10-10')"))
                .hasMessageContaining("varchar");
        assertThatThrownBy(() -> CATALOG.query("SELECT union_value(t := TIMESTAMP '0005-01-01 (BC)')"))
                .hasMessageContaining("varchar");

        TimeZone.setDefault(TimeZone.getTimeZone("America/New_York"));
        assertThatThrownBy(() -> CATALOG.query(repeatedHour)).hasMessageContaining("user.timezone");
    }

    private static LocalDateTime hour(long id) {
        return LocalDate.of(2027, 1, 1).atStartOfDay().plus(Duration.ofHours(id));
    }
}
