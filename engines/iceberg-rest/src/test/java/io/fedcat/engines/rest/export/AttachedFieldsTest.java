package io.fedcat.engines.rest.export;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.attach.ColumnMatcher;
import io.fedcat.stores.contract.Fixture;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.Encoding;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An attached table reads by its owner's ids at any depth, and is not refused for what no column reads. */
@SuppressWarnings("NullAway.Init") // Each test begins by filling the fields.
class AttachedFieldsTest {
    private static final String IDS = "id: 1, route: {__duckdb_field_id: 2, %s}";
    private static final Types.StructType ROUTE = Types.StructType.of(text(3, "ship"), text(4, "port"));

    @AutoClose
    private final Stores stores = new Stores();

    @TempDir
    Path directory;

    private PlainIceberg theirs;
    private Fixture own;

    @Test
    void renamedAndSwappedFieldsKeepTheirValues() throws Exception {
        create(ROUTE, "struct<ship: string, port: string>");
        append("{ship: 's1', port: 'p1'}", "ship: 3, port: 4");
        attach();

        theirs.table().updateSchema().renameColumn("route.port", "the harbour").commit();
        append("{ship: 's2', 'the harbour': 'p2'}", "ship: 3, 'the harbour': 4");
        assertThat(attach()).containsExactly("{ship=s1, port=p1}", "{ship=s2, port=p2}");

        theirs.table().updateSchema().renameColumn("route.ship", "port").commit();
        theirs.table()
                .updateSchema()
                .addColumn("route", "ship", Types.LongType.get())
                .commit();
        append("{port: 's3', 'the harbour': 'p3', ship: 7::bigint}", "port: 3, 'the harbour': 4, ship: 5");
        assertThat(attach()).containsExactly("{ship=s1, port=p1}", "{ship=s2, port=p2}", "{ship=s3, port=p3}");
    }

    @Test
    void aFieldThatWasRenamedOrReplacedBeforeTheAttachmentGoesByItsPresentName() throws Exception {
        create(ROUTE, "struct<vessel: string, port: string>");
        append("{ship: 's1', port: 'dropped'}", "ship: 3, port: 4");
        theirs.table()
                .updateSchema()
                .renameColumn("route.ship", "vessel")
                .deleteColumn("route.port")
                .commit();
        theirs.table()
                .updateSchema()
                .addColumn("route", "port", Types.StringType.get())
                .commit();

        assertThat(attach()).containsExactly("{vessel=s1, port=null}");
    }

    @Test
    void afterAnAttachmentWithoutNotesAFormerNameDoesNotWinOverAPresentOne() throws Exception {
        create(ROUTE, "struct<ship: string, port: string>");
        theirs.table().updateSchema().renameColumn("route.port", "old_port").commit();
        theirs.table()
                .updateSchema()
                .addColumn("route", "port", Types.StringType.get())
                .commit();
        append("{ship: 's', old_port: 'retired', port: 'present'}", "ship: 3, old_port: 4, port: 5");
        show(Stores.inspect(directory.toString()).snapshot());
        assertThat(routes()).containsExactly("{ship=s, port=present}");

        assertThatThrownBy(this::attach).hasMessageContainingAll("several fields for 'port'", "--map");
        assertThat(attach(Map.of("route", "route"))).containsExactly("{ship=s, port=present}");
    }

    @Test
    void noFieldTakesThePlaceOfADroppedOne() throws Exception {
        create(
                Types.StructType.of(text(3, "ship"), text(4, "port"), text(5, "quay")),
                "struct<ship: string, port: string>");
        append("{ship: 's', port: 'p', quay: 'q'}", "ship: 3, port: 4, quay: 5");
        attach();
        theirs.table().updateSchema().deleteColumn("route.port").commit();
        theirs.table().updateSchema().renameColumn("route.quay", "port").commit();

        assertThatThrownBy(this::attach).hasMessageContainingAll("'port'", "--map");
    }

    @Test
    void norDoesOneInALaterSnapshot() throws Exception {
        create(
                Types.StructType.of(text(3, "ship"), text(4, "port"), text(5, "quay")),
                "struct<ship: string, port: string>");
        append("{ship: 's', port: 'p', quay: 'q'}", "ship: 3, port: 4, quay: 5");
        attach();
        theirs.table().updateSchema().deleteColumn("route.port").commit();
        attach();
        assertThat(attach()).containsExactly("{ship=s, port=null}");
        theirs.table().updateSchema().renameColumn("route.quay", "port").commit();

        assertThatThrownBy(this::attach).hasMessageContainingAll("'port'", "--map");
    }

    @Test
    void aFieldThatIsDroppedAndLaterAddedAgainIsFollowed() throws Exception {
        create(ROUTE, "struct<ship: string, port: string>");
        append("{ship: 's', port: 'dropped'}", "ship: 3, port: 4");
        attach();
        theirs.table().updateSchema().deleteColumn("route.port").commit();
        attach();
        theirs.table()
                .updateSchema()
                .addColumn("route", "port", Types.StringType.get())
                .commit();
        append("{ship: 't', port: 'new'}", "ship: 3, port: 5");

        assertThat(attach()).containsExactly("{ship=s, port=null}", "{ship=t, port=new}");
    }

    @Test
    void anAddedFieldNeverReadsItsNamesakeInAnotherCase() throws Exception {
        create(Types.StructType.of(text(3, "ship"), text(4, "userid"), text(5, "other")), "struct<ship: string>");
        append("{ship: 's', userid: 'lower', other: 'camel'}", "ship: 3, userid: 4, other: 5");
        theirs.table().updateSchema().renameColumn("route.other", "userId").commit();
        attach();
        own = own.change("route", "route", "struct<ship: string, userId: string>");

        assertThatThrownBy(this::routes).hasMessageContaining("another shape");
    }

    @Test
    void innerFieldsWithoutIdsGoByTheNameMapping() throws Exception {
        create(ROUTE, "struct<ship: string, port: string>");
        theirs.table()
                .updateProperties()
                .set(
                        TableProperties.DEFAULT_NAME_MAPPING,
                        NameMappingParser.toJson(
                                MappingUtil.create(theirs.table().schema())))
                .commit();
        append("{ship: 's1', port: 'p1'}", "");
        attach();
        theirs.table().updateSchema().renameColumn("route.port", "harbour").commit();
        append("{ship: 's2', harbour: 'p2'}", "");

        assertThat(attach()).containsExactly("{ship=s1, port=p1}", "{ship=s2, port=p2}");
    }

    @Test
    void aStructOfOnlyLaterFieldsKeepsItsNulls() throws Exception {
        create(
                Types.ListType.ofOptional(
                        3,
                        Types.StructType.of(
                                optional(4, "legs", Types.ListType.ofOptional(5, Types.IntegerType.get())))),
                "list<struct<os: string, rank: int>>");
        append(
                "[{legs: [1, 2]}, null, {legs: null}]",
                "element: {__duckdb_field_id: 3, legs: {__duckdb_field_id: 4, element: 5}}");
        theirs.table()
                .updateSchema()
                .addColumn("route", "os", Types.StringType.get())
                .commit();

        assertThat(attach()).containsExactly("[{os=null, rank=null}, null, {os=null, rank=null}]");
    }

    @Test
    void aFieldThatNoColumnCanHaveRefusesOnlyAColumnThatWantsIt() throws Exception {
        create(Types.StructType.of(text(3, "host"), text(4, "content-type")), "struct<host: string>");
        append("{host: 'shop', 'content-type': 'text'}", "host: 3, 'content-type': 4");
        theirs.table()
                .updateSchema()
                .addColumn("route", "extra", Types.VariantType.get())
                .commit();

        assertThat(attach()).containsExactly("{host=shop}");

        own = own.change("route", "route", "struct<host: string, extra: string>");
        assertThatThrownBy(this::attach).hasMessageContainingAll("'extra'", "found variant");
    }

    @Test
    void anInitialDefaultIsNeverReadAsNull() throws Exception {
        create(ROUTE, "struct<ship: string>");
        append("{ship: 's1', port: 'p1'}", "ship: 3, port: 4");
        theirs.table()
                .updateSchema()
                .addColumn("route", "flag", Types.StringType.get(), Literal.of("NO"))
                .addColumn("line", Types.StringType.get(), Literal.of("east"))
                .commit();
        assertThat(attach()).containsExactly("{ship=s1}");

        own = own.change("route", "route", "struct<ship: string, flag: string>");
        assertThatThrownBy(this::routes).hasMessageContaining("initial default");
        assertThatThrownBy(this::attach).hasMessageContainingAll("'flag'", "initial default");

        own = own.change("route", "route", "string").map("route", "6");
        assertThatThrownBy(this::routes).hasMessageContaining("initial default");
    }

    @Test
    void nanosecondsAreCutOffAtAnyDepth() throws Exception {
        Types.StructType stop = Types.StructType.of(
                optional(5, "times", Types.ListType.ofOptional(6, Types.TimestampType.withoutZone())));
        create(
                Types.MapType.ofOptional(3, 4, Types.StringType.get(), stop),
                "map<string, struct<times: list<timestamp>>>");
        String ids = "key: 3, value: {__duckdb_field_id: 4, times: {__duckdb_field_id: 5, element: 6}}";
        append("MAP {'a': {times: ['2020-01-01 00:00:00.000001999'::timestamp_ns, null]}, 'b': null}", ids);
        append("null::map(varchar, struct(times timestamp_ns[]))", ids);

        assertThat(attach()).containsExactly("null", "{a={times=[2020-01-01T00:00:00.000001, null]}, b=null}");
    }

    @Test
    void theGreatestTimestampIsNotNull() throws Exception {
        create(Types.TimestampType.withoutZone(), "timestamp");
        append("'infinity'::timestamp", " ");

        assertThat(attach()).containsExactly("+294247-01-10T04:00:54.775807");
    }

    @Test
    void theLastValueOfARepeatedKeyCounts() throws Exception {
        Type dues = Types.MapType.ofOptional(4, 5, Types.StringType.get(), Types.IntegerType.get());
        create(Types.ListType.ofOptional(3, dues), "list<map<string, int>>");
        int rows = 200_000;
        DataFile file = theirs.file(
                "a.parquet",
                "",
                "unnest(range(%s)) id, CASE WHEN id > 0 THEN [MAP {'first': id::int, if(id = 150000, 'other', 'tug'): -1}, null] END AS route"
                        .formatted(rows),
                ", COMPRESSION uncompressed, FIELD_IDS {%s}"
                        .formatted(IDS.formatted("element: {__duckdb_field_id: 3, key: 4, value: 5}")));
        theirs.table()
                .newAppend()
                .appendFile(DataFiles.builder(PartitionSpec.unpartitioned())
                        .copy(file)
                        .withRecordCount(rows)
                        .build())
                .commit();
        Path path = directory.resolve("data/a.parquet");
        String sound = Files.readString(path, StandardCharsets.ISO_8859_1);
        Files.writeString(path, sound.replace("other", "first"), StandardCharsets.ISO_8859_1);

        List<String> routes = attach();

        assertThat(Set.copyOf(routes)).hasSize(rows);
        assertThat(routes.stream().filter(route -> !route.contains("tug")))
                .containsExactly("[{first=-1}, null]", "null");
    }

    @Test
    void aMapThatRepeatsAKeyFailsNoOtherFile() throws Exception {
        create(Types.MapType.ofOptional(3, 4, Types.StringType.get(), Types.IntegerType.get()), "map<string, long>");
        DataFile file = theirs.file(
                "a.parquet",
                "",
                "1::bigint id, MAP {'first': 1, 'other': 2} AS route",
                ", COMPRESSION uncompressed, FIELD_IDS {%s}".formatted(IDS.formatted("key: 3, value: 4")));
        theirs.table().newAppend().appendFile(file).commit();
        Path path = directory.resolve("data/a.parquet");
        String sound = Files.readString(path, StandardCharsets.ISO_8859_1);
        Files.writeString(path, sound.replace("other", "first"), StandardCharsets.ISO_8859_1);
        assertThatThrownBy(this::attach).hasMessageContaining("a.parquet");

        Files.writeString(path, sound, StandardCharsets.ISO_8859_1);

        assertThat(attach()).containsExactly("{first=1, other=2}");
    }

    /** DuckDB splits only the bytes of floats, so these are written as doubles. */
    @Test
    void aDecimalInSplitBytesIsRead() throws Exception {
        create(Types.DecimalType.of(18, 2), "decimal(18,2)");
        theirs.table()
                .updateSchema()
                .addColumn("seen", Types.TimestampType.withoutZone())
                .addColumn(
                        "stop",
                        Types.StructType.of(optional(5, "left", Types.TimestampType.withoutZone()), text(6, "port")))
                .commit();
        Types.ListType numbers = Types.ListType.ofOptional(10, Types.IntegerType.get());
        theirs.table()
                .updateSchema()
                .addColumn("legs", Types.ListType.ofOptional(8, Types.StructType.of(optional(9, "via", numbers))))
                .commit();
        String nanos = "'2020-01-01 00:00:00.000001999'::timestamp_ns";
        String doubles = LongStream.of(150, 7)
                .mapToObj(cents -> "'%s'::double".formatted(Double.longBitsToDouble(Long.reverseBytes(cents))))
                .collect(Collectors.joining(", "));
        DataFile file = theirs.file(
                "a.parquet",
                "",
                "1::bigint id, unnest([%s]) route, %2$s seen, {'left': %2$s, port: 'p'} AS stop, [{via: [1, 2]}, null, {via: null}, {via: [3]}] legs"
                        .formatted(doubles, nanos),
                ", PARQUET_VERSION v2, DICTIONARY_SIZE_LIMIT 0, FIELD_IDS {id: 1, route: 2, seen: 3, stop: {__duckdb_field_id: 4, 'left': 5, port: 6}, legs: {__duckdb_field_id: 7, element: {__duckdb_field_id: 8, via: {__duckdb_field_id: 9, element: 10}}}}");
        Path path = directory.resolve("data/a.parquet");
        AttachedTableTest.editFooter(path, footer -> {
            var bytes = org.apache.parquet.format.Type.FIXED_LEN_BYTE_ARRAY;
            footer.getSchema()
                    .get(2)
                    .setType(bytes)
                    .setType_length(8)
                    .setConverted_type(ConvertedType.DECIMAL)
                    .setPrecision(18)
                    .setScale(2);
            assertThat(footer.getRow_groups()
                            .get(0)
                            .getColumns()
                            .get(1)
                            .getMeta_data()
                            .setType(bytes)
                            .setStatistics(null)
                            .getEncodings())
                    .contains(Encoding.BYTE_STREAM_SPLIT);
        });
        theirs.table()
                .newAppend()
                .appendFile(DataFiles.builder(PartitionSpec.unpartitioned())
                        .copy(file)
                        .withRecordCount(2)
                        .withFileSizeInBytes(Files.size(path))
                        .build())
                .commit();

        assertThat(attach()).containsExactly("0.07", "1.50");

        own = own.add(3, "seen", "timestamp").add(4, "stop", "struct<left: timestamp>");
        attach();
        FileStore files = stores.files(own.table(), own.source());
        assertThat(files.list(own.source().files(), own.all(), own.all())
                        .flatMap(data -> files.batches(data, own.all()).rows().toList().stream())
                        .map(row -> row.get(2) + " " + row.get(3)))
                .containsOnly("2020-01-01T00:00:00.000001 {left=2020-01-01T00:00:00.000001}");

        theirs.table()
                .updateSchema()
                .addColumn("stop", "quay", Types.StringType.get())
                .addColumn("legs", "quay", Types.StringType.get())
                .commit();
        own = own.drop("stop").add(4, "stop", "struct<quay: string>").add(7, "legs", "list<struct<quay: string>>");
        attach();
        assertThat(files.list(own.source().files(), own.all(), own.all())
                        .flatMap(data -> files.batches(data, own.all()).rows().toList().stream())
                        .map(row -> row.get(3) + " " + row.get(4)))
                .hasSize(2)
                .containsOnly("{quay=null} [{quay=null}, null, {quay=null}, {quay=null}]");
    }

    @Test
    void aWrongTotalInTheSummaryRefusesOnlyAListThatAlsoLacksFiles() throws Exception {
        create(ROUTE, "struct<ship: string>");
        append("{ship: 's1'}", "ship: 3");
        Path metadata = Path.of(theirs.current().metadataFileLocation());
        String sound = Files.readString(metadata);

        for (String total : List.of("0", "9")) {
            Files.writeString(metadata, sound.replaceAll("(total-records\\W+)1", "$1" + "\\" + total));
            assertThat(attach()).hasSize(1);
        }
        Files.writeString(metadata, sound.replaceAll("(total-(?:records|data-files)\\W+)1", "$1\\9"));
        assertThatThrownBy(this::attach).hasMessageContaining("to list 9 rows");
    }

    @Test
    void anEqualityDeleteMayGoByAColumnThatWasDropped() throws Exception {
        create(ROUTE, "struct<ship: string>");
        theirs.table().updateSchema().addColumn("code", Types.StringType.get()).commit();
        String ids = ", FIELD_IDS {id: 1, code: 5}";
        theirs.table()
                .newAppend()
                .appendFile(theirs.file("a.parquet", "", "1::bigint id, 'a' code", ids))
                .appendFile(theirs.file("b.parquet", "", "2::bigint id, 'b' code", ids))
                .commit();
        theirs.table().updateSchema().deleteColumn("code").commit();
        DataFile file = theirs.file("deletes.parquet", "", "'a' code", ", FIELD_IDS {code: 5}");
        theirs.table()
                .newRowDelta()
                .addDeletes(FileMetadata.deleteFileBuilder(theirs.table().spec())
                        .ofEqualityDeletes(5)
                        .withPath(file.location())
                        .withRecordCount(1)
                        .withFileSizeInBytes(file.fileSizeInBytes())
                        .build())
                .commit();

        attach();

        assertThat(stores.files(own.table(), own.source())
                        .list(own.source().files(), own.only(), own.only())
                        .filter(data -> !stores.deadRows()
                                .mask(own.table(), own.source(), data)
                                .isEmpty()))
                .singleElement()
                .matches(data -> data.path().endsWith("a.parquet"));
    }

    /** Iceberg's Java writer gives them a length, which is no valid Avro, so the manifest is written again as PyIceberg would. */
    @Test
    void aTableMayBePartitionedByBytesOfAFixedLength() throws Exception {
        create(Types.BinaryType.get(), "binary");
        theirs.table().updateSpec().addField("route").commit();
        theirs.table()
                .newFastAppend()
                .appendFile(theirs.file(
                        "a.parquet", "route=br", "1::bigint id, 'br'::blob route", ", FIELD_IDS {id: 1, route: 2}"))
                .commit();

        Path manifest = Path.of(theirs.table()
                .currentSnapshot()
                .dataManifests(theirs.io())
                .get(0)
                .path());
        byte[] written = Files.readAllBytes(manifest);
        try (DataFileStream<GenericRecord> in =
                        new DataFileStream<>(new ByteArrayInputStream(written), new GenericDatumReader<>());
                DataFileWriter<GenericRecord> out = new DataFileWriter<>(new GenericDatumWriter<>())) {
            var fixed = org.apache.avro.Schema.createFixed("two", null, null, 2);
            String schema =
                    in.getSchema().toString().replaceFirst("(\"route\",\"type\":\\[\"null\",)\"bytes\"", "$1" + fixed);
            List.of("schema", "partition-spec").forEach(key -> out.setMeta(key, in.getMeta(key)));
            GenericRecord entry = in.next();
            ((GenericRecord) ((GenericRecord) entry.get("data_file")).get("partition"))
                    .put(0, new GenericData.Fixed(fixed, new byte[] {'a', 'r'}));
            out.create(new org.apache.avro.Schema.Parser().parse(schema), manifest.toFile())
                    .append(entry);
        }

        assertThat(attach()).hasSize(1);
    }

    @Test
    void soMayOneThatIcebergsJavaLibraryWrote() throws Exception {
        create(Types.FixedType.ofLength(2), "binary");
        theirs.table().updateSpec().addField("route").commit();
        AppendFiles append = theirs.table().newFastAppend();
        for (String route : List.of("ar", "br")) {
            PartitionData partition = new PartitionData(theirs.table().spec().partitionType());
            partition.set(0, ByteBuffer.wrap(route.getBytes(StandardCharsets.UTF_8)));
            DataFile file = theirs.file(
                    route + ".parquet",
                    "",
                    "1::bigint id, '%s'::blob route".formatted(route),
                    ", FIELD_IDS {id: 1, route: 2}");
            append.appendFile(DataFiles.builder(theirs.table().spec())
                    .copy(file)
                    .withPartition(partition)
                    .build());
        }
        append.commit();

        assertThat(attach()).hasSize(2);
    }

    private static Types.NestedField text(int id, String name) {
        return optional(id, name, Types.StringType.get());
    }

    private void create(Type field, String column) throws IOException {
        theirs = new PlainIceberg(TableMetadata.newTableMetadata(
                new Schema(optional(1, "id", Types.LongType.get()), optional(2, "route", field)),
                PartitionSpec.unpartitioned(),
                directory.toString(),
                Map.of("format-version", "3")));
        own = Fixture.of(SourceKind.FILES, directory.toString()).change("note", "route", column);
    }

    /** @param innerIds if there are none, no field has an id */
    private void append(String route, String innerIds) throws Exception {
        String ids = innerIds.isEmpty() ? "" : ", FIELD_IDS {%s}".formatted(IDS.formatted(innerIds));
        theirs.table()
                .newAppend()
                .appendFile(
                        theirs.file(UUID.randomUUID() + ".parquet", "", "1::bigint id, " + route + " AS route", ids))
                .commit();
    }

    /** Attaches the owner's current snapshot, and reads it. */
    private List<String> attach() {
        return attach(Map.of());
    }

    private List<String> attach(Map<String, String> fields) {
        SourceSpec spec = new ColumnMatcher(Stores.inspect(directory.toString()), own.table(), fields, List.of())
                .asSource(Fixture.SOURCE);
        show(Objects.requireNonNull(spec.snapshot()));
        return routes();
    }

    private void show(SourceSpec.ExistingSnapshot snapshot) {
        own = new Fixture(own.table()
                .with(own.source()
                        .with(new FileBounds(
                                new Snapshot(
                                        snapshot.id(),
                                        snapshot.metadata(),
                                        own.table().schema().id()),
                                List.of()))));
    }

    private List<String> routes() {
        FileStore files = stores.files(own.table(), own.source());
        return files.list(own.source().files(), own.all(), own.all())
                .flatMap(file -> files.batches(file, own.all()).rows().toList().stream())
                .map(row -> String.valueOf(row.get(1)))
                .sorted()
                .toList();
    }
}
