package io.fedcat.engines.duckdb;

import static io.fedcat.engines.duckdb.TestTable.FILES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A query opens the files that it needs, and no others. The others are taken away to show it. */
@Timeout(120)
class PruningIT {
    @RegisterExtension
    static final TestCatalog CATALOG = new TestCatalog();

    private static final Instant START = Instant.parse("2020-01-01T00:00:00Z");
    /** The same rows as the table's, for DuckDB to answer by itself. */
    private static final String ORACLE = """
            (SELECT i AS id, (i % 10)::int AS digit, 'n' || (100 + i) AS name, (i / 4)::decimal(9,2) AS price,
                DATE '2020-01-01' + i::int AS day, TIMESTAMPTZ '2020-01-01 00:00:00Z' + to_hours(i) AS seen
            FROM range(40) AS numbers(i))""";

    private static List<Path> files;

    /** File n holds the ids from 10n to 10n + 9. */
    @BeforeAll
    static void fill() {
        TestTable table = CATALOG.create(
                "t.events", "digit int", "name string", "price decimal(9,2)", "day date", "seen timestamptz");
        for (int file = 0; file < 4; file++) {
            table.put(
                    FILES,
                    10L * file,
                    10L * file + 10,
                    id -> Map.of(
                            "digit",
                            id % 10,
                            "name",
                            "n" + (100 + id),
                            "price",
                            id / 4.0,
                            "day",
                            LocalDate.of(2020, 1, 1).plusDays(id),
                            "seen",
                            START.plus(id, ChronoUnit.HOURS)));
        }
        files = table.files();
        assertThat(files).hasSize(4);
    }

    /** DuckDB is no oracle here, since its own optimizer gets these wrong. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "date_trunc('hour', day) = DATE '2020-01-11' | 1",
                "date_trunc('minute', day) > DATE '2020-01-10' | 30",
                "datetrunc(concat('sec', 'ond'), day) <= TIMESTAMP '2020-01-11' | 11",
                "date_trunc('day', day) = DATE '2020-01-11' | 1",
                "date_trunc('hour', seen) = TIMESTAMPTZ '2020-01-01 10:00:00Z' | 1"
            })
    void truncatingADateLosesNoRow(String condition, long count) {
        assertThat(CATALOG.query("SELECT count(*) FROM t.events WHERE " + condition))
                .containsExactly(TestCatalog.row(count));
    }

    @Test
    void aNegationOrATriedCastKeepsItsMeaningInAComparison() {
        TestTable table = CATALOG.create("t.rare", "weight double", "sent timestamp");
        table.put(
                FILES,
                0,
                2,
                id -> Map.of(
                        "weight",
                        1.5 - 3 * id,
                        "sent",
                        LocalDate.of(id == 0 ? 2026 : 9999, 1, 1).atStartOfDay()));

        for (String weight : List.of("weight", "COLUMNS('^weight$')", "#2")) {
            assertThat(CATALOG.query("SELECT count(*) FROM t.rare WHERE -" + weight + " < 'NaN'::double"))
                    .containsExactly(TestCatalog.row(2L));
        }
        assertThat(CATALOG.query(
                        "SELECT count(*) FROM t.rare WHERE try_cast(sent AS timestamp_ns) IS NOT DISTINCT FROM NULL"))
                .containsExactly(TestCatalog.row(1L));
    }

    @Test
    void aStringKeepsItsUnicodeSpacesOrTheQueryIsRefused() {
        String select = "SELECT unicode('\u3000') AS code";
        for (String misleading : List.of("/* it's */ " + select, "/* /* */ it's */ " + select, select + ", e'\\''")) {
            assertThatThrownBy(() -> CATALOG.query(misleading)).hasMessageContaining("Unicode spaces");
        }
        for (String name : List.of("a$b$", "a$$")) {
            String misleading = "SELECT 1 AS %s, '%s', unicode('\u3000')".formatted(name, name);
            assertThatThrownBy(() -> CATALOG.query(misleading)).hasMessageContaining("Unicode spaces");
        }
        assertThat(CATALOG.query(select + ", 'US$', $a$b$c$a$ AS \"a$b$\" -- a$b$")
                        .toString())
                .contains("12288");
        assertThat(CATALOG.query("/* plain */ " + select).toString()).contains("12288");
    }

    @Test
    void duckDbDoesNotListItsOwnTables() {
        for (String query : List.of("SHOW TABLES -- all", "FROM (SHOW TABLES)", "SHOW ALL")) {
            assertThatThrownBy(() -> CATALOG.query(query)).hasMessageContaining("expected SHOW TABLES");
        }
    }

    /** Every plan opens the query's files. A device stands for a pipe, which Java cannot make. */
    @Test
    void aFileThatCanBeReadOnlyOnceIsRefused() {
        for (String from : List.of(
                "read_csv('/dev/null')",
                "read_csv(['file:///dev/null'])",
                "'/dev/null'",
                "read_csv(\"/dev/null\")",
                "read_csv('/dev/' || 'null', header = false)",
                "read_csv(header = false, concat('/dev/', lower('NULL')))",
                "read_text(['/dev/' || name FOR name IN ['null']])",
                "t.events WHERE id IN (FROM read_json(printf('/dev/%s', 'null')))",
                "read_csv(if(current_setting('threads') = 1, 'none', '/dev/null'))",
                "query_table('/dev/' || 'null')",
                "query('FROM read_csv(''/dev/'' || ''null'')')")) {
            assertThatThrownBy(() -> CATALOG.query("FROM " + from)).hasMessageContaining("can be read only once");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            0123 | FROM T
            1    | FROM T WHERE id = 19
            12   | FROM T WHERE id BETWEEN 19 AND 20
            3    | SELECT digit FROM T WHERE 29 < id AND digit > 2
            03   | FROM T WHERE id IN (3, 35, 99)
            03   | FROM T WHERE id = 3 OR id = 35
            0123 | FROM T WHERE id = 3 OR digit = 5
            0123 | FROM T WHERE id <> 3
            -    | FROM T WHERE id < 0
            1    | SELECT 'NaN'::double, '-Infinity'::float, ['Infinity'::double] FROM T WHERE id = 12
            2    | FROM T WHERE name LIKE 'n12%'
            0    | FROM T WHERE price <= 2.25
            3    | FROM T WHERE day >= '2020-01-31'
            0123 | FROM T WHERE day < 'infinity' AND seen > '-infinity'
            0    | FROM T WHERE seen < TIMESTAMPTZ '2020-01-01 12:00:00+01' - INTERVAL 1 HOUR
            -    | FROM T WHERE seen > now() - INTERVAL 1 DAY
            1    | FROM (SELECT id AS renamed, name FROM T) WHERE renamed = 12
            1    | WITH named AS (FROM T) FROM named WHERE id = 12
            03   | FROM T a JOIN T b USING (digit) WHERE a.id < 5 AND b.id > 32
            0123 | FROM T a JOIN T b USING (digit) WHERE a.id < 5
            0123 | FROM T a LEFT JOIN T b ON a.id = b.id AND a.id < 5 AND b.id < 5
            0123 | FROM T WHERE id < 5 AND digit < (SELECT count(*) FROM T) - 37
            0123 | FROM (SELECT id, rank() OVER (ORDER BY id) AS place FROM T) WHERE id > 35
            0123 | FROM (FROM T ORDER BY id LIMIT 12) WHERE id > 10
            0123 | WITH named AS MATERIALIZED (FROM T) SELECT count(*) FROM named WHERE id < 5 UNION SELECT count(*) FROM named
            """)
    void onlyTheNeededFilesAreRead(String needed, String query, @TempDir Path aside) throws IOException {
        String ordered = "FROM (" + query + ") ORDER BY ALL";
        List<Path> unneeded = files.stream()
                .filter(file -> !needed.contains("" + files.indexOf(file)))
                .toList();
        for (Path file : unneeded) {
            Files.move(file, aside.resolve(file.getFileName()));
        }
        try {
            assertThat(CATALOG.query(ordered.replaceAll("\\bT\\b", "t.events")))
                    .isEqualTo(CATALOG.query(ordered.replaceAll("\\bT\\b", ORACLE)));
        } finally {
            for (Path file : unneeded) {
                Files.move(aside.resolve(file.getFileName()), file);
            }
        }
    }
}
