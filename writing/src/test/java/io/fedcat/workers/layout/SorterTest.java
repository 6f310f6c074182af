package io.fedcat.workers.layout;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.change.LayoutSpec;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Schema;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SorterTest {
    private static final List<Column> COLUMNS = List.of(
            new Column(1, "day", ColumnType.parse("date"), false),
            new Column(2, "name", ColumnType.parse("string"), false),
            new Column(3, "total", ColumnType.parse("decimal(38,2)"), false),
            new Column(4, "n", ColumnType.parse("long"), false),
            new Column(5, "tags", ColumnType.parse("map<string, list<int>>"), false));
    private static final LocalDate FIRST_DAY = LocalDate.of(1969, 12, 20);

    @ParameterizedTest
    @ValueSource(longs = {200_000, 1 << 30})
    void rowsComeOutWholeAndInOrderFromTheDiskAsFromTheHeap(long runBytes) {
        List<Row> rows = rows(30_000, random -> random.nextInt(20));
        List<List<Row>> files =
                arranged(rows, new LayoutSpec(List.of("day"), List.of("name", "total", "n")), runBytes, Long.MAX_VALUE);

        assertThat(files).hasSize(20);
        assertThat(files.stream().flatMap(List::stream).map(SorterTest::content).toList())
                .isEqualTo(rows.stream()
                        .sorted(by(0).thenComparing(by(1)).thenComparing(by(2)).thenComparing(by(3)))
                        .map(SorterTest::content)
                        .toList());
    }

    @Test
    void smallPartitionsShareFilesButNeverALargeOnes() {
        List<Row> rows = rows(20_000, random -> random.nextInt(5) == 0 ? random.nextInt(365) : 100);
        List<List<Row>> files = arranged(rows, new LayoutSpec(List.of("day(day)"), List.of()), 200_000, Long.MAX_VALUE);

        assertThat(files).hasSizeBetween(5, 7);
        assertThat(files)
                .filteredOn(file ->
                        file.stream().anyMatch(row -> FIRST_DAY.plusDays(100).equals(row.get(0))))
                .singleElement()
                .satisfies(
                        file -> assertThat(file.stream().map(row -> row.get(0)).distinct())
                                .hasSize(1));
    }

    @Test
    void equalRowsAreDividedTooAndKeepTheirOrder() {
        List<Row> rows = rows(20_000, random -> random.nextInt(10));
        List<List<Row>> files = arranged(rows, new LayoutSpec(List.of("month(day)"), List.of()), 200_000, 500_000);

        assertThat(files).hasSizeGreaterThan(3);
        assertThat(files.stream().flatMap(List::stream).map(Row::origin).toList())
                .isEqualTo(rows.stream().map(Row::origin).toList());
    }

    private static List<Row> rows(int count, ToIntFunction<Random> day) {
        Random random = new Random(1);
        List<String> names = List.of(
                "a",
                "ab",
                "12345678",
                "12345678a",
                "a long name that only differs here: 1",
                "a long name that only differs here: 2",
                "\u00e9");
        return IntStream.range(0, count)
                .mapToObj(i -> Row.of(
                        new Origin(i % 3 == 0 ? "log" : "rows", i % 7, i),
                        0,
                        FIRST_DAY.plusDays(day.applyAsInt(random)),
                        i % 11 == 0 ? null : names.get(random.nextInt(names.size())),
                        BigDecimal.valueOf(random.nextInt(5) - 2)
                                .movePointRight(i % 2 * 20)
                                .setScale(2),
                        i % 5 == 0 ? random.nextLong() : random.nextLong(3),
                        i % 4 == 0 ? null : Map.of("k", Collections.nCopies(i % 3, i))))
                .toList();
    }

    private static List<List<Row>> arranged(List<Row> rows, LayoutSpec layout, long runBytes, long fileBytes) {
        try (Sorter sorter = new Sorter(requireNonNull(layout.in(new Schema(1, COLUMNS))), COLUMNS, runBytes)) {
            for (int half : List.of(1, 0)) {
                RowReader reader =
                        new ArrayDeque<>(rows.subList(half * rows.size() / 2, (half + 1) * rows.size() / 2))::poll;
                sorter.add(
                        half, BatchReader.of(COLUMNS.stream().map(Column::type).toList(), reader));
            }
            return sorter.files(fileBytes).stream()
                    .map(file -> file.get().rows().toList())
                    .toList();
        }
    }

    private static Comparator<Row> by(int column) {
        return Comparator.comparing(row -> row.get(column), Comparator.nullsFirst(DataFile.Range::compare));
    }

    private static List<Object> content(Row row) {
        return List.of(row.origin(), row.values());
    }
}
