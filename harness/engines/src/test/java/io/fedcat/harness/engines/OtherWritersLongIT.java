package io.fedcat.harness.engines;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.row.Values;
import io.fedcat.engines.rest.export.SnapshotExporter;
import io.fedcat.harness.engines.differential.DiskFileIO;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.attach.ColumnMatcher;
import io.fedcat.stores.parquet.IcebergTypes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every engine, and Iceberg's own reader behind the front, reads and filters an attached file rightly, however it was written. */
@ExtendWith(Engines.Shared.class)
@Timeout(600)
class OtherWritersLongIT {
    private static final String IDS = ", FIELD_IDS {id: 1, v: 2}";

    /**
     * A file whose rows 1 and 2 have two values in the column v.
     *
     * @param stored the two, in DuckDB's SQL
     * @param first the first, as it must be read
     * @param literal the same in the SQL that all engines share, if it has one
     * @param inIceberg the same as Iceberg holds it
     * @param listed the upper and lower bound that the manifest has, if any
     */
    private record Case(
            String name,
            String type,
            String stored,
            String options,
            Consumer<FileMetaData> change,
            String first,
            @Nullable String literal,
            Object inIceberg,
            @Nullable Object listed) {
        @Override
        public String toString() {
            return name;
        }
    }

    @TempDir
    Path dir;

    static Stream<Case> cases() {
        Consumer<FileMetaData> none = footer -> {};
        BigDecimal one = new BigDecimal("1.00");
        String decimals = "1::DECIMAL(20,2), 2::DECIMAL(20,2)";
        byte[] two = ByteBuffer.allocate(16).putLong(8, 200).array();
        String moment = "TIMESTAMP '1970-01-01 00:00:01.000001'";
        return Stream.of(
                new Case(
                        "unannotated",
                        "string",
                        "encode('São'), encode('O''Hare')",
                        IDS,
                        none,
                        "São",
                        "'São'",
                        "São",
                        null),
                new Case(
                        "annotated",
                        "binary",
                        "'\\x41', 'b'",
                        IDS,
                        none,
                        "XHg0MQ==",
                        null,
                        ByteBuffer.wrap("\\x41".getBytes(UTF_8)),
                        null),
                new Case("no_ids", "string", "'Santos', 'Durban'", "", none, "Santos", "'Santos'", "Santos", null),
                new Case(
                        "some_ids",
                        "string",
                        "'Santos', 'Durban'",
                        ", FIELD_IDS {id: 1}",
                        none,
                        "Santos",
                        "'Santos'",
                        "Santos",
                        null),
                new Case(
                        "deprecated_decimal",
                        "decimal(20,2)",
                        decimals,
                        IDS,
                        footer -> chunk(footer)
                                .setStatistics(new Statistics().setMin(two).setMax(two)),
                        "1.00",
                        "1.00",
                        one,
                        new BigDecimal("2.00")),
                new Case(
                        "old_arrow_decimal",
                        "decimal(20,2)",
                        decimals,
                        IDS,
                        footer -> chunk(footer.setCreated_by("parquet-cpp version 1.5.1-SNAPSHOT"))
                                .setStatistics(
                                        new Statistics().setMin_value(two).setMax_value(two)),
                        "1.00",
                        "1.00",
                        one,
                        null),
                new Case(
                        "signed_text",
                        "string",
                        "'é', 'a'",
                        IDS,
                        footer -> chunk(footer)
                                .setStatistics(new Statistics()
                                        .setMin(new byte[] {'a'})
                                        .setMax(new byte[] {'a'})),
                        "é",
                        "'é'",
                        "é",
                        "a"),
                new Case(
                        "unordered_text",
                        "string",
                        "'é', 'a'",
                        IDS,
                        footer -> {
                            footer.unsetColumn_orders();
                            chunk(footer)
                                    .setStatistics(new Statistics()
                                            .setMin_value(new byte[] {'a'})
                                            .setMax_value(new byte[] {'a'}));
                        },
                        "é",
                        "'é'",
                        "é",
                        null),
                new Case(
                        "swapped_bounds",
                        "long",
                        "5::BIGINT, 9::BIGINT",
                        IDS,
                        footer -> chunk(footer)
                                .setStatistics(
                                        new Statistics().setMin_value(bytes(9)).setMax_value(bytes(5))),
                        "5",
                        "5",
                        5L,
                        null),
                new Case("narrow_manifest", "long", "5::BIGINT, 9::BIGINT", IDS, none, "5", "5", 5L, 9L),
                new Case(
                        "unsigned",
                        "long",
                        "4294967295::UINTEGER, 1::UINTEGER",
                        IDS,
                        none,
                        "4294967295",
                        "4294967295",
                        4294967295L,
                        null),
                new Case(
                        "millis",
                        "timestamp",
                        "'1970-01-01 00:00:01'::TIMESTAMP_MS, '1970-01-01 00:00:02'::TIMESTAMP_MS",
                        IDS,
                        none,
                        "1970-01-01T00:00:01",
                        "TIMESTAMP '1970-01-01 00:00:01'",
                        1_000_000L,
                        2_000L),
                new Case(
                        "nanos",
                        "timestamp",
                        "'1970-01-01 00:00:01.000001999'::TIMESTAMP_NS, '1970-01-02'::TIMESTAMP_NS",
                        IDS,
                        none,
                        "1970-01-01T00:00:01.000001",
                        moment,
                        1_000_001L,
                        null),
                new Case("unsigned_int", "int", "255::UTINYINT, 1::UTINYINT", IDS, none, "255", "255", 255, null),
                new Case(
                        "zoned_nanos",
                        "timestamptz",
                        "'1969-12-31 23:59:59.999998001'::TIMESTAMP_NS, '1970-01-02'::TIMESTAMP_NS",
                        IDS,
                        none,
                        "1969-12-31T23:59:59.999999Z",
                        null,
                        -1L,
                        null),
                new Case(
                        "time_millis",
                        "time",
                        "1999, 5000",
                        IDS,
                        footer -> field(footer).setConverted_type(ConvertedType.TIME_MILLIS),
                        "00:00:01.999",
                        null,
                        1_999_000L,
                        null),
                // An interval has three numbers of four bytes, where INT96 has the nanoseconds and the Julian day.
                new Case(
                        "int96",
                        "timestamp",
                        "to_months(1000001000) + to_milliseconds(2440588), to_milliseconds(2440589)",
                        IDS,
                        footer -> {
                            field(footer)
                                    .setType(org.apache.parquet.format.Type.INT96)
                                    .unsetConverted_type();
                            chunk(footer).setType(org.apache.parquet.format.Type.INT96);
                        },
                        "1970-01-01T00:00:01.000001",
                        moment,
                        1_000_001L,
                        null),
                new Case(
                        "zoned",
                        "timestamp",
                        "TIMESTAMPTZ '1970-01-01 00:00:01.000001Z', TIMESTAMPTZ '1970-01-02 00:00:00Z'",
                        IDS,
                        none,
                        "1970-01-01T00:00:01.000001",
                        moment,
                        1_000_001L,
                        null));
    }

    @ParameterizedTest
    @MethodSource("cases")
    void everyReaderGivesAndFindsTheValue(Case file, Engines engines) throws Exception {
        Table table = attach(file, engines);
        var type = table.schema().column("v").type();

        for (Engine engine : engines.all()) {
            String found = engine.one("SELECT v FROM [%s] WHERE id = 1".formatted(table.name()));
            assertThat(Values.fit(found, type)).as("%s", engine).isEqualTo(Values.fit(file.first(), type));
            assertThat(engine.one("SELECT count(v) FROM [%s]".formatted(table.name())))
                    .isEqualTo("2");
            if (file.literal() != null) {
                assertThat(engine.query("SELECT id FROM [%s] WHERE v = %s".formatted(table.name(), file.literal())))
                        .as("%s", engine)
                        .containsExactly(List.of("1"));
            }
        }
        assertThat(throughTheFront(table, Expressions.equal("v", file.inIceberg())))
                .<Object>map(row ->
                        row.getField("v") instanceof ByteBuffer bytes ? bytes : Objects.toString(row.getField("v")))
                .contains(file.inIceberg() instanceof ByteBuffer ? file.inIceberg() : file.first());
    }

    @Test
    void everyEngineReadsRareCodecsAndNamesThatDifferOnlyInCase(Engines engines) throws Exception {
        for (String codec : List.of("brotli", "lz4_raw", "zstd")) {
            Consumer<FileMetaData> rename = footer -> {
                footer.getSchema().get(1).setName("V");
                footer.getRow_groups().get(0).getColumns().get(0).getMeta_data().setPath_in_schema(List.of("V"));
            };
            attach(
                    new Case(
                            codec,
                            "long",
                            "10::BIGINT, 20::BIGINT",
                            IDS + ", COMPRESSION " + codec,
                            codec.equals("zstd") ? rename : footer -> {},
                            "",
                            null,
                            0,
                            null),
                    engines);

            for (Engine engine : engines.all()) {
                assertThat(engine.query("SELECT sum(id), sum(v) FROM [t.of_%s]".formatted(codec)))
                        .as("%s of %s", engine, codec)
                        .containsExactly(List.of("3", "30"));
            }
        }
    }

    /** An earlier release attached such a file without looking at its type. */
    @Test
    void everyReaderRefusesAFieldThatOnlyACastWouldFit(Engines engines) throws Exception {
        Table table = attach(
                new Case("cast", "long", "1::BIGINT, 2::BIGINT", IDS, footer -> {}, "", null, 0, null), engines, false);
        editFooter(dir.resolve("cast.parquet"), footer -> {
            field(footer).setType(org.apache.parquet.format.Type.DOUBLE).unsetConverted_type();
            // The file keeps its length.
            footer.setCreated_by(footer.getCreated_by() + "  ");
            chunk(footer).setType(org.apache.parquet.format.Type.DOUBLE);
        });

        for (Engine engine : engines.all()) {
            assertThatThrownBy(() -> engine.query("SELECT v FROM [t.of_cast]"), "%s", engine)
                    .hasStackTraceContaining("found the field 'v' as DOUBLE");
            assertThat(engine.one("SELECT sum(id) FROM [t.of_cast]")).isEqualTo("3");
        }
        assertThatThrownBy(() -> throughTheFront(table, Expressions.alwaysTrue()))
                .hasMessageContaining("as DOUBLE");
    }

    private Table attach(Case file, Engines engines) throws IOException, SQLException {
        return attach(file, engines, true);
    }

    /** @param takesSums if so, a file that is changed afterwards is refused before any reader sees it */
    private Table attach(Case file, Engines engines, boolean takesSums) throws IOException, SQLException {
        LiveTable live = engines.create("t.of_" + file.name(), List.of("id long", "v " + file.type()));
        Table table = live.cut().table();
        Path path = dir.resolve(file.name() + ".parquet");
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement sql = duckDb.createStatement()) {
            sql.execute("COPY (SELECT unnest([1, 2])::BIGINT id, unnest([%s]) v) TO '%s' (FORMAT parquet %s)"
                    .formatted(file.stored(), path, file.options()));
        }
        editFooter(path, file.change());

        Type type = IcebergTypes.of(table.schema().column("v").type());
        Map<Integer, ByteBuffer> bounds =
                file.listed() == null ? Map.of() : Map.of(2, Conversions.toByteBuffer(type, file.listed()));
        try (JdbcCatalog owner = new JdbcCatalog(any -> new DiskFileIO(), null, true)) {
            owner.initialize(
                    "owner", Map.of("uri", "jdbc:sqlite:" + dir.resolve("owner.db"), "warehouse", dir + "/lake"));
            org.apache.iceberg.Table theirs = owner.createTable(
                    TableIdentifier.of("owned", file.name()),
                    new Schema(
                            Types.NestedField.optional(1, "id", Types.LongType.get()),
                            Types.NestedField.optional(2, "v", type)),
                    PartitionSpec.unpartitioned(),
                    Map.of(TableProperties.DEFAULT_NAME_MAPPING, """
                            [{"field-id": 1, "names": ["id"]}, {"field-id": 2, "names": ["v"]}]"""));
            theirs.newAppend()
                    .appendFile(DataFiles.builder(theirs.spec())
                            .withPath(path.toString())
                            .withFileSizeInBytes(Files.size(path))
                            .withMetrics(new Metrics(2L, null, null, null, null, bounds, bounds))
                            .build())
                    .commit();
            String metadata =
                    ((HasTableOperations) theirs).operations().current().metadataFileLocation();
            AttachSource attach = new AttachSource(
                    table.name(),
                    table.schema().id(),
                    new ColumnMatcher(Stores.inspect(metadata, takesSums, null), table, Map.of(), List.of())
                            .asSource("history"));
            engines.client().submit(Commit.of("test", attach)).join().orThrow();
        }
        return live.cut().table();
    }

    /** The rows that Iceberg's reader, which Spark and Flink use, does not skip by a manifest, a footer or a dictionary. */
    private static List<Record> throughTheFront(Table table, Expression filter) throws IOException {
        List<Record> rows = new ArrayList<>();
        try (Stores stores = new Stores();
                DiskFileIO io = new DiskFileIO()) {
            BaseTable served =
                    new BaseTable(new StaticTableOperations(new SnapshotExporter(stores).export(table), io), "front");
            for (FileScanTask task : served.newScan().filter(filter).planFiles()) {
                try (CloseableIterable<Record> read = Parquet.read(
                                io.newInputFile(task.file().location()))
                        .project(served.schema())
                        .filter(filter)
                        .createReaderFunc(stored -> GenericParquetReaders.buildReader(served.schema(), stored))
                        .build()) {
                    read.forEach(rows::add);
                }
            }
        }
        return rows;
    }

    private static SchemaElement field(FileMetaData footer) {
        return footer.getSchema().get(2);
    }

    private static ColumnMetaData chunk(FileMetaData footer) {
        return footer.getRow_groups().get(0).getColumns().get(1).getMeta_data();
    }

    private static byte[] bytes(long number) {
        return ByteBuffer.allocate(Long.BYTES)
                .order(LITTLE_ENDIAN)
                .putLong(number)
                .array();
    }

    private static void editFooter(Path file, Consumer<FileMetaData> change) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int length = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN).getInt(bytes.length - 8);
        int start = bytes.length - 8 - length;
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(bytes, start, length));
        change.accept(footer);
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write(bytes, 0, start);
        Util.writeFileMetaData(footer, out);
        out.write(bytes(out.size() - start), 0, Integer.BYTES);
        out.write(bytes, 0, 4);
        Files.write(file, out.toByteArray());
    }
}
