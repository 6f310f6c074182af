package io.fedcat.workers.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.error.CatalogException;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.model.schema.Schema;
import io.fedcat.workers.edit.ColumnValues;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Other writers' files, which {@code src/test/resources/parquet/make.py} wrote. */
@SuppressWarnings("NullAway.Init") // JUnit fills the directory.
class ParquetInputTest {
    private static final Path SAMPLES = Path.of("src/test/resources/parquet");
    private static final Instant MOMENT = Instant.parse("1969-12-31T23:59:59.123456Z");
    private static final LocalDateTime LOCAL = LocalDateTime.ofInstant(MOMENT, ZoneOffset.UTC);

    @TempDir
    private Path dir;

    @ParameterizedTest
    @ValueSource(strings = {"usual", "v2"})
    void usualTypesFitTheirColumnsExactly(String name) throws IOException {
        Schema schema = schema(
                "flag:boolean tiny:int unsigned:long huge:decimal(20,0) single:double whole:long price:decimal(12,3) wide:decimal(38,18)"
                        + " day:date clock:time local:timestamp instant:timestamptz text:string bytes:binary uid:uuid");

        List<Map<String, ?>> rows = read(sample(name));

        assertThat(rows).hasSize(2).last().isEqualTo(Map.of());
        assertThat(new ColumnValues(schema).row(rows.get(0)))
                .containsExactly(
                        true,
                        -128,
                        4294967295L,
                        new BigDecimal("18446744073709551615"),
                        (double) 0.1f,
                        7L,
                        new BigDecimal("-12.500"),
                        new BigDecimal("12345678901234567890.123456789012345678"),
                        LocalDate.of(1582, 10, 5),
                        LocalTime.parse("23:59:59.999"),
                        LOCAL,
                        MOMENT,
                        "\0é😀",
                        ByteBuffer.wrap(new byte[] {-1, 0}),
                        new UUID(Long.MIN_VALUE, 1));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "unsigned:int",
                "unsigned:float",
                "huge:long",
                "huge:double",
                "single:long",
                "price:decimal(9,0)",
                "price:long",
                "wide:double",
                "local:timestamptz",
                "instant:timestamp",
                "day:timestamp",
                "tiny:string",
                "bytes:string",
                "flag:int"
            })
    void aValueThatItsColumnWouldAlterIsRefusedByName(String column) throws IOException {
        String name = column.substring(0, column.indexOf(':'));
        Map<String, ?> row =
                Map.of(name, Objects.requireNonNull(read(sample("usual")).get(0).get(name)));

        assertThatThrownBy(() -> new ColumnValues(schema(column)).row(row))
                .hasMessageContaining("in column '%s'", name);
    }

    @Test
    void sparksTimesFitBothKindsOfTimestamp() throws IOException {
        Map<String, ?> row = read(sample("int96")).get(0);

        assertThat(new ColumnValues(schema("at:timestamptz")).row(row)).containsExactly(MOMENT);
        assertThat(new ColumnValues(schema("at:timestamp")).row(row)).containsExactly(LOCAL);
    }

    @Test
    void nanosecondsAreNotCutOff() throws IOException {
        Map<String, ?> row = read(sample("nanos")).get(0);

        assertThatThrownBy(() -> new ColumnValues(schema("at:timestamptz")).row(row))
                .hasMessageContainingAll("'at'", "whole microseconds");
    }

    @Test
    void aListIsRead() throws IOException {
        assertThat(read(sample("nested"))).asString().contains("tags=[");
    }

    @Test
    void aColumnThatIsThereTwiceIsRefusedByName() {
        assertThatThrownBy(() -> read(sample("twice"))).hasMessageContaining("one column 'id'");
    }

    @Test
    void aFileThatIsDamagedOrCutShortIsRefused() throws IOException {
        String bytes = Files.readString(sample("checked"), ISO_8859_1);
        Path damaged = Files.writeString(dir.resolve("damaged"), bytes.replace("undamaged", "unmanaged"), ISO_8859_1);
        Path cut = Files.writeString(dir.resolve("cut"), bytes.substring(0, bytes.length() - 9), ISO_8859_1);

        assertThatThrownBy(() -> read(damaged))
                .isInstanceOf(CatalogException.class)
                .hasMessageContaining("damaged");
        assertThatThrownBy(() -> read(cut)).isInstanceOf(CatalogException.class).hasMessageContaining("footer");
    }

    @Test
    void aDirectoryIsReadInTheOrderOfItsNamesWithoutWhatWritersHide() throws IOException {
        Files.copy(sample("int96"), dir.resolve("b*.parquet"));
        Files.copy(sample("checked"), dir.resolve("a.parquet"));
        Files.createFile(dir.resolve("_SUCCESS"));

        assertThat(read(dir)).map(row -> List.copyOf(row.keySet())).containsExactly(List.of("text"), List.of("at"));

        Files.writeString(dir.resolve("c.csv"), "id\n1\n");
        assertThatThrownBy(() -> read(dir)).hasMessageContaining("c.csv to be a Parquet file");
    }

    @Test
    void decimalsInSplitStreamsAreRead() throws IOException {
        Schema schema = schema("fee:decimal(9,2)");
        try (FileRows input = FileRows.ofParquet(sample("split"), schema)) {
            assertThat(new ColumnValues(schema).row(input.next())).containsExactly(new BigDecimal("1.50"));
            assertThat(input.next()).isEmpty();
            assertThat(input.hasNext()).isFalse();
        }
    }

    private static Path sample(String name) {
        return SAMPLES.resolve(name + ".parquet");
    }

    private static List<Map<String, ?>> read(Path path) throws IOException {
        List<Map<String, ?>> rows = new ArrayList<>();
        try (FileRows input = FileRows.ofParquet(path, schema("id:long"))) {
            input.forEachRemaining(rows::add);
        }
        return rows;
    }

    private static Schema schema(String columns) {
        List<Column> all = new ArrayList<>();
        for (String column : columns.split(" ", -1)) {
            int colon = column.indexOf(':');
            all.add(new Column(
                    all.size() + 1, column.substring(0, colon), ScalarType.parse(column.substring(colon + 1)), false));
        }
        return new Schema(1, all);
    }
}
