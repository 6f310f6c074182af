package io.fedcat.stores.parquet;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.schema.ScalarType;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.Conversions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** DuckDB is the judge of every file, and fedcat's own decoder must agree with it. */
class DraftTest {
    private static final List<FileField> COLUMNS = List.of(
            field(1, "long"),
            field(2, "int"),
            field(3, "string"),
            field(4, "double"),
            field(5, "float"),
            field(6, "boolean"),
            field(7, "decimal(30,2)"),
            field(8, "decimal(9,2)"),
            field(9, "uuid"),
            field(10, "binary"));
    private static final List<FileField> FIELDS = FileField.withOrigin(COLUMNS);

    @TempDir
    Path dir;

    private final FileIO io = new PlainFiles();

    /** Each shape leads to another encoding, and the sizes lie around those of groups, blocks and row groups. */
    @ParameterizedTest
    @CsvSource({
        "1, 64, 1, 0",
        "2, 3, 1, 0",
        "9, 1, 1, 30",
        "33, 20, 1, 0",
        "129, 31, 1, 0",
        "130, 55, 1, 10",
        "300, 56, 1, 0",
        "300, 0, 1, 100",
        "1000, 64, 1, 50",
        "5000, 0, 1, 0",
        "5000, 4, 40, 2",
        "5000, 9, 1, 99",
        "5000, 30, 1, 0",
        "5000, 47, 1, 1",
        "140000, 17, 1, 5"
    })
    void everyShapeOfValuesIsReadBackWithItsBounds(int count, int bits, int runs, int percentOfNulls) {
        List<Row> rows = rows(count, bits, runs, percentOfNulls);

        org.apache.iceberg.DataFile file = writer(FIELDS).writeOne(batchesOf(rows));

        assertHolds(file, rows);
    }

    @Test
    void aMergeCopiesLargeRowGroupsAndJoinsSmallOnes() throws SQLException {
        List<List<Row>> parts =
                List.of(rows(10, 5, 1, 0), rows(20, 60, 1, 9), rows(40_000, 12, 1, 3), rows(7, 3, 1, 0));

        org.apache.iceberg.DataFile merged = writer(FIELDS)
                .merge(parts.stream()
                        .map(rows -> writer(FIELDS).writeOne(batchesOf(rows)))
                        .toList());

        assertHolds(merged, parts.stream().flatMap(List::stream).toList());
        assertThat(ask("string_agg(num_values, ' ' ORDER BY row_group_id)", merged, "column_id = 0"))
                .isEqualTo("30 40000 7");
    }

    @Test
    void aMergeLeavesOutOtherFieldsAndAddsMissingOnes() {
        List<Row> rows = rows(40_000, 12, 1, 0);
        List<org.apache.iceberg.DataFile> files = List.of(writer(FIELDS).writeOne(batchesOf(rows)));
        List<FileField> fewer = FileField.withOrigin(List.of(new FileField(3, "renamed", ScalarType.parse("string"))));
        List<FileField> more = FileField.withOrigin(List.of(field(11, "int"), field(1, "long")));
        List<FileField> wider = FileField.withOrigin(List.of(field(2, "long")));

        assertThat(read(writer(fewer).merge(files), fewer).map(row -> row.get(0)))
                .isEqualTo(rows.stream().map(row -> row.get(2)).toList());
        assertThat(read(writer(more).merge(files), more).map(Row::values))
                .isEqualTo(rows.stream()
                        .map(row -> Arrays.asList(null, row.get(0)))
                        .toList());
        assertThat(read(writer(wider).merge(files), wider).map(row -> row.get(0)))
                .isEqualTo(rows.stream()
                        .map(row -> (long) (Integer) requireNonNull(row.get(1)))
                        .toList());
    }

    @Test
    void aMergeRefusesADamagedChunkAndKeepsTheNoteOfMisreadValues() throws IOException {
        List<FileField> fields = FileField.withOrigin(List.of(field(4, "double")));
        List<Row> zeros = Collections.nCopies(40_000, Row.of(new Origin("log", 0, 0), 0, -0.0));
        org.apache.iceberg.DataFile file =
                writer(fields).writeOne(BatchReader.of(List.of(fields.get(0).type()), RowReader.of(zeros)));

        assertThat(MisreadValues.in(io, writer(fields).merge(List.of(file)).location(), fields.subList(0, 1)))
                .hasSize(1);

        byte[] bytes = Files.readAllBytes(Path.of(file.location()));
        bytes[20] ^= 1;
        Files.write(Path.of(file.location()), bytes);
        assertThatThrownBy(() -> writer(fields).merge(List.of(file))).isInstanceOf(MissingDataException.class);
    }

    /** The merged file would get a good checksum. Large row groups are copied as they are, and small ones are decoded. */
    @ParameterizedTest
    @CsvSource({"100", "40000"})
    void damageBetweenAnyTwoReadsOfAMergeNeverReachesItsFile(int count) throws IOException {
        org.apache.iceberg.DataFile file = writer(FIELDS).writeOne(batchesOf(rows(count, 12, 1, 0)));
        Path path = Path.of(file.location());
        byte[] sound = Files.readAllBytes(path);
        Path expected = Path.of(writer(FIELDS).merge(List.of(file)).location());
        int refused = 0;

        for (int soundReads = 0; ; soundReads++) {
            RottingFiles rotting = new RottingFiles(sound, soundReads);
            String merged = dir.resolve("merged-" + soundReads + ".parquet").toString();
            try {
                assertThat(Path.of(new ParquetWriter(rotting, FIELDS, () -> merged)
                                .merge(List.of(file))
                                .location()))
                        .hasSameBinaryContentAs(expected);
                break;
            } catch (MissingDataException e) {
                refused++;
            }
        }
        assertThat(refused).isGreaterThan(COLUMNS.size());
    }

    /** {@code StockEnginesLongIT} and {@code DifferentialLongIT} show what Spark and Trino make of the others. */
    @Test
    void onlyTypesWithARangeHaveBoundsInTheFooter() throws SQLException {
        org.apache.iceberg.DataFile file = writer(FIELDS).writeOne(batchesOf(rows(100, 3, 1, 0)));

        assertThat(ask("string_agg(path_in_schema, ' ' ORDER BY column_id)", file, "stats_max_value IS NULL"))
                .isEqualTo("c4 c5 c6 c9 c10");
    }

    @Test
    void aLongStringIsWithinItsShortenedBounds() throws SQLException {
        List<FileField> fields = FileField.withOrigin(List.of(field(3, "string")));
        for (String letter : List.of("x", "é", "😀", Character.toString(Character.MAX_CODE_POINT))) {
            String text = letter.repeat(400);
            org.apache.iceberg.DataFile file = writer(fields)
                    .writeOne(BatchReader.of(
                            List.of(fields.get(0).type()),
                            RowReader.of(List.of(Row.of(new Origin("log", 0, 0), 0, text)))));

            String within =
                    "coalesce(stats_min_value <= '%1$s' AND '%1$s' <= stats_max_value AND length(stats_max_value) < 99, true)";
            assertThat(ask(within.formatted(text), file, "column_id = 0")).isEqualTo("true");
        }
    }

    private void assertHolds(org.apache.iceberg.DataFile file, List<Row> rows) {
        List<Row> expected = IntStream.range(0, rows.size())
                .mapToObj(i ->
                        Row.of(rows.get(i).origin(), i, rows.get(i).values().toArray()))
                .toList();
        assertThat(ParquetReader.throughDuckDb(io, listed(file), FIELDS).rows().toList())
                .isEqualTo(expected);
        try (OwnFile own = OwnFile.open(io, listed(file), FIELDS).orElseThrow()) {
            assertThat(own.rowsOf(own.groups()).rows().toList()).isEqualTo(expected);
        }
        for (int id : List.of(1, 2, 3, 7, 8)) {
            List<Object> sorted = rows.stream()
                    .map(row -> row.get(id - 1))
                    .filter(Objects::nonNull)
                    .sorted(DataFile.Range::compare)
                    .toList();
            assertThat(file.nullValueCounts().get(id)).isEqualTo(rows.size() - sorted.size());
            assertThat(file.lowerBounds().get(id)).isEqualTo(sorted.isEmpty() ? null : bound(id, sorted.get(0)));
            assertThat(file.upperBounds().get(id))
                    .isEqualTo(sorted.isEmpty() ? null : bound(id, sorted.get(sorted.size() - 1)));
        }
    }

    private static ByteBuffer bound(int id, Object value) {
        return Conversions.toByteBuffer(IcebergTypes.of(COLUMNS.get(id - 1).type()), value);
    }

    private static List<Row> rows(int count, int bits, int runs, int percentOfNulls) {
        Random random = new Random(count + bits);
        List<Row> rows = new ArrayList<>();
        long n = 0;
        for (int i = 0; i < count; i++) {
            n = bits > 0 && random.nextInt(runs) == 0 ? random.nextLong() >> (Long.SIZE - bits) : n;
            @Nullable
            Object[] values = {
                n,
                (int) n,
                n == 1 ? "" : "é" + Long.toUnsignedString(n, 36),
                n / 8.0,
                n / 8f,
                n % 2 == 0,
                BigDecimal.valueOf(n, 2).multiply(BigDecimal.valueOf(1_000_000_007)),
                BigDecimal.valueOf(n % 1_000_000_000, 2),
                new UUID(n, ~n),
                ByteBuffer.wrap(BigInteger.valueOf(n).toByteArray())
            };
            Arrays.setAll(values, column -> random.nextInt(100) < percentOfNulls ? null : values[column]);
            rows.add(Row.of(new Origin(i % 50 == 7 ? "réws" : "log", i / 100, 1_000_000L + i), i, values));
        }
        return rows;
    }

    private Stream<Row> read(org.apache.iceberg.DataFile file, List<FileField> fields) {
        return ParquetReader.throughDuckDb(io, listed(file), fields).rows().toList().stream();
    }

    private ParquetWriter writer(List<FileField> fields) {
        return new ParquetWriter(
                io, fields, () -> dir.resolve(UUID.randomUUID() + ".parquet").toString());
    }

    private static String ask(String expression, org.apache.iceberg.DataFile file, String condition)
            throws SQLException {
        try (Connection database = Sql.connectShared();
                Statement sql = database.createStatement();
                ResultSet result = sql.executeQuery("SELECT %s FROM parquet_metadata('%s') WHERE %s"
                        .formatted(expression, file.location(), condition))) {
            result.next();
            return result.getString(1);
        }
    }

    private static BatchReader batchesOf(List<Row> rows) {
        return BatchReader.of(COLUMNS.stream().map(FileField::type).toList(), RowReader.of(rows));
    }

    private static DataFile listed(org.apache.iceberg.DataFile file) {
        return new DataFile(file.location(), file.recordCount(), file.fileSizeInBytes(), Map.of());
    }

    private static FileField field(int id, String type) {
        return new FileField(id, "c" + id, ScalarType.parse(type));
    }
}
