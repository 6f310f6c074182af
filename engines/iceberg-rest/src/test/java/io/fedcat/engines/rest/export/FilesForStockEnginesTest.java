package io.fedcat.engines.rest.export;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.stores.iceberg.io.LocalFileIO;
import io.fedcat.stores.parquet.Draft;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.MisreadValues;
import io.fedcat.stores.parquet.ParquetWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What our writer puts into a file for the sake of engines that know nothing of fedcat. */
class FilesForStockEnginesTest {
    @TempDir
    Path dir;

    @Test
    void aReaderThatChecksNothingItselfFailsOnAFlippedBit() throws IOException, SQLException {
        Path file = write(1.0f, 1.0, LocalTime.NOON);
        assertThat(readPlainly(file)).isEqualTo("Rotterdam");

        byte[] bytes = Files.readAllBytes(file);
        bytes[new String(bytes, ISO_8859_1).indexOf("Rotterdam")] = 'P';
        Files.write(file, bytes);

        assertThatThrownBy(() -> readPlainly(file)).isInstanceOf(SQLException.class);
    }

    @Test
    void theFieldsWithValuesThatFlinkMisreadsAreKnown() {
        LocalTime inMillis = LocalTime.parse("12:00:00.001");

        assertThat(misread(write(0.0f, 0.0, LocalTime.NOON))).isEmpty();
        assertThat(misread(write(-0.0f, -1.0, inMillis))).containsExactly(3, 5);
        assertThat(misread(write(-1.0f, -0.0, inMillis.plusNanos(1000)))).containsExactly(4, 5);
    }

    @ParameterizedTest
    @CsvSource({"01:02:03.5, 9999, 1", "01:02:03, 9999, 0", "01:02:03, 9, 1"})
    void anEarlierReleasesNoteAndNameDoNotSpeakForTimes(String time, long mostReadBytes, int refusals)
            throws SQLException {
        List<FileField> clock = fields().subList(4, 5);
        String file = dir.resolve("earlier.parquet").toString();
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement sql = duckDb.createStatement()) {
            sql.execute(
                    "COPY (SELECT TIME '%s' clock) TO '%s' (FIELD_IDS {clock: 5}, KV_METADATA {'fedcat.fields-with-misread-values': ''})"
                            .formatted(time, file));
        }
        var found = new MisreadValueFinder().in(new LocalFileIO(), Map.of(file, () -> List.of(file)), clock);

        assertThat(new LiveMisreads().among(found, path -> Optional.empty(), mostReadBytes))
                .hasSize(refusals);
        assertThat(MisreadValues.isRuledOutBy("t1-a.plain.crc32c-9-00000000.parquet", clock))
                .isFalse();
    }

    @Test
    void theNullsThatPadAnUnreadableColumnAreNoNullLists() {
        var columns = Fixture.of(SourceKind.FILES, dir.toString())
                .add(3, "legs", "list<struct<x: int>>")
                .all();
        List<FileField> fields = FileField.of(columns);
        try (Draft draft =
                new Draft(new LocalFileIO(), fields, dir.resolve("a.parquet").toString(), Set.of(3))) {
            draft.addAll(BatchReader.of(
                    columns, RowReader.of(List.of(Row.of(new Origin("log", 0, 0), 0, 1L, "Tema", null)))));

            assertThat(MisreadValues.in(new LocalFileIO(), draft.save().location(), fields.subList(2, 3)))
                    .isEmpty();
        }
    }

    private List<FileField> fields() {
        return FileField.of(table().all());
    }

    private Fixture table() {
        return Fixture.of(SourceKind.FILES, dir.toString())
                .add(3, "ratio", "float")
                .add(4, "delta", "double")
                .add(5, "clock", "time");
    }

    private Path write(float ratio, double delta, LocalTime clock) {
        BatchReader rows = BatchReader.of(
                table().all(),
                RowReader.of(List.of(Row.of(new Origin("log", 0, 0), 0, 1L, "Rotterdam", ratio, delta, clock))));
        String path = dir.resolve("a.parquet").toString();
        return Path.of(new ParquetWriter(new LocalFileIO(), fields(), () -> path)
                .writeOne(rows)
                .location());
    }

    private List<Integer> misread(Path file) {
        return MisreadValues.in(new LocalFileIO(), file.toString(), fields().subList(2, 5)).stream()
                .map(MisreadValues.Found::field)
                .toList();
    }

    private static String readPlainly(Path file) throws SQLException {
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement sql = duckDb.createStatement();
                ResultSet result = sql.executeQuery("SELECT note FROM '%s'".formatted(file))) {
            result.next();
            return result.getString(1);
        }
    }
}
