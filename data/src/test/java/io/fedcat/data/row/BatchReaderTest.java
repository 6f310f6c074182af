package io.fedcat.data.row;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchReaderTest {
    private static final List<ColumnType> TEXT = List.of(ColumnType.parse("string"));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            boolean        | true false
            int            | -2147483648 2147483647
            long           | -9223372036854775808 9223372036854775807
            float          | -0.0 NaN -Infinity 1.4E-45
            double         | -0.0 NaN Infinity 4.9E-324
            decimal(18,3)  | -999999999999999.999 0 100
            decimal(19,0)  | 9223372036854775808 -1
            decimal(38,10) | -9999999999999999999999999999.9999999999 0.0000000001
            date           | 0001-01-01 9999-12-31
            time           | 00:00:00 23:59:59.999999
            timestamp      | 0001-01-01T00:00:00.000001 1969-12-31T23:59:59.999999
            timestamptz    | 1969-12-31T23:59:59.999999Z 9999-12-31T23:59:59.999999Z
            string         | plain São😀
            uuid           | ffffffff-0000-4000-8000-000000000001
            binary         | AA== 3q2+7w==
            """)
    void aValueComesOutAsItWentInAlsoThroughAFilter(String name, String texts) {
        ColumnType type = ColumnType.parse(name);
        List<Row> rows = new ArrayList<>();
        for (String text : texts.split(" ", -1)) {
            rows.add(Row.of(new Origin("log", 3, rows.size()), 70 + rows.size(), Values.fit(text, type)));
            rows.add(Row.of(Origin.UNKNOWN, 70 + rows.size(), new Object[] {null}));
        }
        LongFunction<Row> rowAt = index -> rows.get((int) index);

        assertThat(reader(List.of(type), rows.size(), rowAt).rows().toList()).isEqualTo(rows);
        assertThat(reader(List.of(type), rows.size(), rowAt)
                        .map(batch -> batch.filter(row -> row != 1))
                        .rows()
                        .toList())
                .isEqualTo(rows.stream().filter(row -> row.position() != 71).toList());
    }

    @Test
    void aFailureComesAfterTheRowsBeforeItAndSkipsNone() {
        AtomicBoolean broken = new AtomicBoolean(true);
        RowReader rows = reader(TEXT, 5, position -> {
                    if (position == 3 && broken.get()) {
                        throw new StoreException("broken");
                    }
                    return row(position, "x");
                })
                .rows();

        assertThat(Stream.generate(rows::next).limit(3)).isEqualTo(List.of(row(0, "x"), row(1, "x"), row(2, "x")));
        assertThatExceptionOfType(StoreException.class).isThrownBy(rows::next);
        assertThatExceptionOfType(StoreException.class).isThrownBy(rows::next);
        broken.set(false);
        assertThat(rows.toList()).containsExactly(row(3, "x"), row(4, "x"));
    }

    @Test
    void aPartThatCannotBeOpenedIsNotSkipped() {
        AtomicBoolean broken = new AtomicBoolean(true);
        BatchReader batches = BatchReader.concat(List.of("a", "b"), part -> {
            if (broken.getAndSet(false)) {
                throw new StoreException("broken");
            }
            return reader(TEXT, 1, position -> row(position, part));
        });

        assertThatExceptionOfType(StoreException.class).isThrownBy(batches::next);
        assertThat(batches.rows().toList()).containsExactly(row(0, "a"), row(0, "b"));
    }

    @ParameterizedTest
    @CsvSource({"0, 10000", "100000, 500", "5000000, 3"})
    void aBatchEndsWithTheRowThatPassesALimit(int length, int count) {
        String text = "x".repeat(length);

        List<Batch> batches = all(reader(TEXT, count, position -> row(position, text)));

        assertThat(batches).allSatisfy(batch -> {
            assertThat(batch.size()).isBetween(1, Batch.MAX_ROWS);
            assertThat((batch.size() - 1L) * length).isLessThan(BatchMemory.BATCH_BYTES);
        });
        assertThat(batches.stream()
                        .flatMapToLong(
                                batch -> LongStream.range(0, batch.size()).map(row -> batch.position((int) row)))
                        .toArray())
                .isEqualTo(LongStream.range(0, count).toArray());
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1000000000, true"})
    void readingAheadGivesEveryRowAndClosesAReaderThatHasEnded(long bytes, boolean ends) {
        AtomicBoolean closed = new AtomicBoolean();
        BatchReader batches =
                BatchReader.closing(reader(TEXT, 5000, position -> row(position, "x")), () -> closed.set(true));

        BatchReader ahead = batches.ahead(bytes, held -> {});

        assertThat(closed.get()).isEqualTo(ends);
        assertThat(ahead.rows().toList())
                .isEqualTo(LongStream.range(0, 5000)
                        .mapToObj(position -> row(position, "x"))
                        .toList());
        assertThat(closed).isTrue();
    }

    private static List<Batch> all(BatchReader batches) {
        return Stream.generate(batches::next).takeWhile(Objects::nonNull).toList();
    }

    private static Row row(long position, String text) {
        return Row.of(new Origin("log", 0, position), position, text);
    }

    private static BatchReader reader(List<ColumnType> types, long count, LongFunction<Row> rowAt) {
        return BatchReader.of(types, count, new BatchReader.Filler() {
            private long next;

            @Override
            public boolean addNext(Batch.Builder batch) {
                if (next == count) {
                    return false;
                }
                batch.add(rowAt.apply(next));
                next++;
                return true;
            }
        });
    }
}
