package io.fedcat.stores.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.data.row.Values;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** DuckDB is the judge of every file, and fedcat's own decoder must agree with it. Values are compared as text, which shows their order. */
class NestedFilesTest {
    private static final List<String> SCALARS = List.of(
            "boolean true",
            "int -7",
            "long 1",
            "float 1.4E-45",
            "double NaN",
            "decimal(9,9) 1E-9",
            "decimal(38,2) -1",
            "date 0001-01-01",
            "time 00:00",
            "timestamp 1582-10-10T00:00:00.000001",
            "timestamptz 9999-12-31T23:59:59Z",
            "string null",
            "uuid 923e4567-e89b-12d3-a456-426614174000",
            "binary AFz/Jw==");
    private static final Map<String, String> SAMPLES = SCALARS.stream()
            .map(pair -> pair.split(" ", 2))
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));

    @TempDir
    Path dir;

    private final FileIO io = new PlainFiles();
    private final AtomicInteger ids = new AtomicInteger(NestedType.FIRST_ID);
    private final Random random = new Random(1);

    @Test
    void randomTypesAndValuesAreReadBack() {
        for (int rows : List.of(1, 2, 9, 300, 3000)) {
            List<FileField> fields = IntStream.range(1, 13)
                    .mapToObj(id -> field(id, typeText(1 + id % 4)))
                    .toList();
            List<Row> written = rows(fields, rows);

            assertHolds(writer(fields).writeOne(batchesOf(fields, written)), fields, written);
        }
    }

    @Test
    void aChunkOfManyPagesIsCopiedByAMergeAndGainsFieldsInAnother() {
        FileField field = field(1, "list<struct<s: string, t: struct<n: long>>>");
        ColumnType wider =
                ColumnType.parse("list<struct<s: string, t: struct<n: long, m: map<int, int>>, u: struct<v: int>>>");
        List<FileField> later = List.of(
                new FileField(1, "renamed", ((NestedType) field.type()).widenedTo(wider, ids::incrementAndGet)));
        List<Row> written = rows(List.of(field), 60_000);
        List<org.apache.iceberg.DataFile> file =
                List.of(writer(List.of(field)).writeOne(batchesOf(List.of(field), written)));
        List<Row> widened = written.stream()
                .map(row -> Row.of(
                        row.origin(),
                        0,
                        Optional.ofNullable(row.get(0))
                                .map(value -> Values.fit(value, wider))
                                .orElse(null)))
                .toList();

        assertHolds(writer(List.of(field)).merge(file), List.of(field), written);
        assertHolds(file.get(0), later, widened);
        assertHolds(writer(later).merge(file), later, widened);
    }

    @Test
    void theDeepestTypeIsReadBack() {
        List<FileField> fields = List.of(field(1, "list<struct<a: ".repeat(16) + "int" + ">>".repeat(16)));
        Object value = Values.fit(
                "[{\"a\":".repeat(16) + 1 + "},null]".repeat(16), fields.get(0).type());
        List<Row> written = List.of(Row.of(Origin.UNKNOWN, 0, value));

        assertHolds(writer(fields).writeOne(batchesOf(fields, written)), fields, written);
    }

    private void assertHolds(org.apache.iceberg.DataFile written, List<FileField> fields, List<Row> rows) {
        DataFile file = new DataFile(written.location(), written.recordCount(), written.fileSizeInBytes(), Map.of());
        List<FileField> all = FileField.withOrigin(fields);
        List<String> expected =
                rows.stream().map(row -> Values.text(row.values())).toList();
        for (BatchReader reader :
                List.of(OwnFile.open(io, file, all).orElseThrow().rows(), ParquetReader.throughDuckDb(io, file, all))) {
            try (RowReader found = reader.rows()) {
                assertThat(Stream.generate(found::next)
                                .takeWhile(Objects::nonNull)
                                .map(row -> Values.text(row.values())))
                        .isEqualTo(expected);
            }
        }
        if (OwnFooter.of(io.newInputFile(file.path())).columns().equals(fields)) {
            try (Stream<Map<String, Object>> asInput = AnyParquetFile.read(io.newInputFile(file.path()))) {
                assertThat(asInput.map(row -> Values.text(fields.stream()
                                .map(field -> row.containsKey(field.name())
                                        ? Values.fit(row.get(field.name()), field.type())
                                        : null)
                                .toList())))
                        .isEqualTo(expected);
            }
        } else {
            assertThat(fields.get(0).name()).isEqualTo("renamed");
        }
    }

    private FileField field(int id, String type) {
        return new FileField(id, "c" + id, ColumnType.parse(type).numbered(ids::incrementAndGet));
    }

    private String typeText(int depth) {
        if (depth == 0) {
            return SCALARS.get(random.nextInt(SCALARS.size())).split(" ", 2)[0];
        }
        return switch (random.nextInt(3)) {
            case 0 -> "list<%s>".formatted(typeText(depth - 1));
            case 1 -> "map<%s, %s>".formatted(typeText(0).replaceAll("float|double", "string"), typeText(depth - 1));
            default -> "struct<a: %s, List: %s>".formatted(typeText(random.nextInt(depth)), typeText(depth - 1));
        };
    }

    private List<Row> rows(List<FileField> fields, int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> Row.of(
                        new Origin("log", 0, i),
                        i,
                        fields.stream().map(field -> perhaps(field.type())).toArray()))
                .toList();
    }

    private @Nullable Object perhaps(ColumnType type) {
        return random.nextInt(5) == 0 ? null : value(type);
    }

    private Object value(ColumnType type) {
        if (type instanceof NestedType.ListOf list) {
            return IntStream.range(0, random.nextInt(4))
                    .mapToObj(i -> perhaps(list.element()))
                    .toList();
        }
        Map<Object, @Nullable Object> entries = new LinkedHashMap<>();
        if (type instanceof NestedType.MapOf map) {
            IntStream.range(0, random.nextInt(4)).forEach(i -> entries.put(value(map.key()), perhaps(map.value())));
        } else if (type instanceof NestedType.Struct) {
            type.children().forEach(child -> entries.put(child.name(), perhaps(child.type())));
        } else if (type.kind() == ColumnType.Kind.STRING && random.nextInt(9) > 0) {
            return "\0é\"".repeat(4) + random.nextLong();
        } else {
            return type.kind() == ColumnType.Kind.LONG
                    ? random.nextLong(1 << 20)
                    : Values.fit(Objects.requireNonNull(SAMPLES.get(type.toString())), type);
        }
        return entries;
    }

    private static BatchReader batchesOf(List<FileField> fields, List<Row> rows) {
        Iterator<Row> each = rows.iterator();
        return BatchReader.of(fields.stream().map(FileField::type).toList(), () -> each.hasNext() ? each.next() : null);
    }

    private ParquetWriter writer(List<FileField> fields) {
        return new ParquetWriter(
                io,
                FileField.withOrigin(fields),
                () -> dir.resolve(UUID.randomUUID() + ".parquet").toString());
    }
}
