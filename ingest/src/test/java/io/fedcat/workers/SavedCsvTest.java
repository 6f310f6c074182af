package io.fedcat.workers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Schema;
import io.fedcat.workers.edit.ColumnValues;
import io.fedcat.workers.edit.DateOrder;
import io.fedcat.workers.input.CsvReading;
import io.fedcat.workers.input.CsvRecords;
import io.fedcat.workers.input.InputFormat;
import java.io.ByteArrayInputStream;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Generated rows are saved in all the ways that people do, and read back. */
class SavedCsvTest {
    private static final Schema SCHEMA = new Schema(
            1,
            List.of(
                    new Column(1, "id", ColumnType.of(ColumnType.Kind.LONG), false),
                    new Column(2, "name", ColumnType.of(ColumnType.Kind.STRING), false),
                    new Column(3, "day", ColumnType.of(ColumnType.Kind.DATE), false)));
    private static final List<String> NAMES =
            List.of("a,b", "a;b", "a\tb", "id", "sep=;", "03/04/2026", "x\ny", "say \"so\"", "a|b");
    private static final List<String> TITLES = List.of(
            "Report\n", "name\n", "Calls, 2026\n\n", "\"a, b; c, d; e\"#\n##\n", "Report##\nMade on#2026-01-01#\n");
    private static final List<String> DATES = List.of(
            "uuuu-MM-dd",
            "uuuu/MM/dd",
            "uuuu.M.d",
            "d MMM uuuu",
            "dd-MMM-uuuu",
            "MMMM d, uuuu",
            "dd/MM/uuuu",
            "d.M.uuuu",
            "M/d/uuuu");

    private final Random random = new Random(1);

    @Test
    void eachWayGivesTheSameRows() {
        for (int round = 0; round < 3000; round++) {
            String separator = pick(List.of(",", ";", "\t", "|"));
            String end = (random.nextInt(3) == 0 ? separator : "") + pick(List.of("\n", "\r\n", "\r"));
            String dates = pick(DATES);
            StringBuilder text = new StringBuilder(random.nextBoolean() ? "\uFEFF" : "");
            text.append(random.nextInt(4) == 0 ? "sep=" + separator + "\r\n" : "");
            text.append(random.nextBoolean() ? pick(TITLES).replace("#", separator) : "");
            text.append(String.join(separator, pick(List.of("id", "ID", "\"id\"")), "name", "day"))
                    .append(end);
            List<List<Object>> wanted = new ArrayList<>();
            for (long id = random.nextInt(4); id > 0; id--) {
                String name = pick(NAMES);
                LocalDate day = LocalDate.ofEpochDay(random.nextInt(30_000));
                wanted.add(List.of(id, name, day));
                text.append(String.join(
                                separator,
                                "" + id,
                                quoted(name),
                                quoted(day.format(DateTimeFormatter.ofPattern(dates, Locale.US)))))
                        .append(end);
            }
            DateOrder order = dates.startsWith("M/")
                    ? DateOrder.MDY
                    : dates.matches("d+[/.]M.*") ? DateOrder.DMY : DateOrder.UNKNOWN;

            assertThat(read(text.toString(), order)).as(text.toString()).isEqualTo(wanted);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            id,day~1,03/04/2026       | UNKNOWN | --date-order
            id,day~1,03/14/2026       | DMY     | expected date
            id,day~1,14/03/26         | DMY     | expected date
            id,day~1,30 Feb 2026      | UNKNOWN | expected date
            id,day~1,1 Mai 2026       | UNKNOWN | expected date
            1,a~id,name~2,b           | UNKNOWN | found '1'
            id,name,~1,a,b            | UNKNOWN | has no name
            id,name,~1,~              | UNKNOWN | expected 3 fields
            id,name~1,a,              | UNKNOWN | expected 2 fields
            Report~~id;name~1;a~2;b;c | UNKNOWN | in line 5
            """)
    void whatIsInDoubtIsRefused(String text, DateOrder order, String cause) {
        assertThatThrownBy(() -> read(text.replace('~', '\n'), order)).hasMessageContaining(cause);
    }

    @Test
    void aDateThatHasOneMeaningNeedsNoOrder() {
        assertThat(read("day\n14/03/2026\n03/14/2026\n", DateOrder.UNKNOWN))
                .extracting(row -> row.get(2))
                .containsOnly(LocalDate.of(2026, 3, 14));
        assertThat(read("name\nid\nname\n", DateOrder.UNKNOWN))
                .extracting(row -> row.get(1))
                .containsExactly("id", "name");
    }

    private static List<List<@Nullable Object>> read(String text, DateOrder order) {
        return InputFormat.CSV
                .rows(
                        new ByteArrayInputStream(text.getBytes(UTF_8)),
                        new CsvReading(CsvRecords.EmptyRows.REFUSE, order, SCHEMA, List.of()))
                .map(row -> new ColumnValues(SCHEMA).row(row))
                .toList();
    }

    private static String quoted(String text) {
        return '"' + text.replace("\"", "\"\"") + '"';
    }

    private String pick(List<String> among) {
        return among.get(random.nextInt(among.size()));
    }
}
