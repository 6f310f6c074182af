package io.fedcat.harness.engines;

import static org.apache.iceberg.types.Types.NestedField.optional;

import io.fedcat.harness.engines.differential.DiskFileIO;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.deletes.BaseDVFileWriter;
import org.apache.iceberg.deletes.EqualityDeleteWriter;
import org.apache.iceberg.deletes.PositionDelete;
import org.apache.iceberg.deletes.PositionDeleteWriter;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.OutputFileFactory;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Changes an Iceberg table at random, with Iceberg's own library. Each field is at first called {@code f} and its id. */
final class RandomOwner implements AutoCloseable {
    static final int ROUTE = 4;

    private static final Schema FIRST = new Schema(
            optional(1, "f1", Types.LongType.get()),
            optional(2, "f2", Types.StringType.get()),
            optional(3, "f3", Types.IntegerType.get()),
            optional(
                    ROUTE,
                    "f4",
                    Types.StructType.of(
                            optional(5, "f5", Types.StringType.get()),
                            optional(
                                    6,
                                    "f6",
                                    Types.ListType.ofOptional(
                                            7,
                                            Types.StructType.of(
                                                    optional(8, "f8", Types.IntegerType.get()),
                                                    optional(9, "f9", Types.StringType.get())))))));

    private final Random random;
    private final JdbcCatalog catalog = new JdbcCatalog(ignored -> new DiskFileIO(), null, true);
    private final Table table;
    private int names;

    RandomOwner(Path home, Random random, int formatVersion) throws IOException {
        this.random = random;
        catalog.initialize(
                "owner",
                Map.of(
                        "jdbc.schema-version",
                        "V1",
                        "uri",
                        "jdbc:sqlite:" + home.resolve("owner.db"),
                        "warehouse",
                        home.resolve("lake").toString()));
        table = catalog.createTable(
                TableIdentifier.of("owned", "history"),
                FIRST,
                PartitionSpec.unpartitioned(),
                Map.of("format-version", Integer.toString(formatVersion)));
        append();
    }

    Table table() {
        return table;
    }

    TableMetadata metadata() {
        return ((HasTableOperations) table).operations().refresh();
    }

    /** Returns what it did. */
    String step() throws IOException {
        return switch (random.nextInt(14)) {
            case 0, 1 -> deleteByPosition();
            case 2, 3 -> deleteByValue();
            case 4 -> rename();
            case 5 -> swapNames();
            case 6 -> addField();
            case 7 -> widenOrDrop();
            case 8 -> repartition();
            case 9 -> rewriteManifests();
            default -> append();
        };
    }

    @Override
    public void close() {
        catalog.close();
    }

    private String append() throws IOException {
        Map<PartitionKey, List<Record>> partitions = new LinkedHashMap<>();
        for (int i = 0; i < 6; i++) {
            Record row = recordOf(table.schema().asStruct());
            partitions
                    .computeIfAbsent(partitionOf(row), none -> new ArrayList<>())
                    .add(row);
        }
        AppendFiles append = table.newAppend();
        for (Map.Entry<PartitionKey, List<Record>> partition : partitions.entrySet()) {
            DataWriter<Record> writer = Parquet.writeData(newFile())
                    .forTable(table)
                    .withPartition(partition.getKey())
                    .createWriterFunc(GenericParquetWriter::create)
                    .build();
            try (writer) {
                partition.getValue().forEach(writer::write);
            }
            append.appendFile(writer.toDataFile());
        }
        append.commit();
        return "append";
    }

    private String deleteByPosition() throws IOException {
        List<FileScanTask> files = new ArrayList<>();
        try (CloseableIterable<FileScanTask> planned = table.newScan().planFiles()) {
            planned.forEach(files::add);
        }
        files.sort(Comparator.comparing(task -> task.file().location()));
        FileScanTask task = any(files);
        long position = random.nextLong(task.file().recordCount());
        RowDelta delta =
                table.newRowDelta().validateFromSnapshot(table.currentSnapshot().snapshotId());
        if (metadata().formatVersion() == 2) {
            PositionDeleteWriter<Record> writer = Parquet.writeDeletes(newFile())
                    .withSpec(task.spec())
                    .withPartition(task.partition())
                    .buildPositionWriter();
            try (writer) {
                writer.write(PositionDelete.<Record>create().set(task.file().location(), position));
            }
            delta.addDeletes(writer.toDeleteFile()).commit();
        } else if (task.deletes().stream().noneMatch(deletes -> deletes.format() == FileFormat.PUFFIN)) {
            BaseDVFileWriter writer = new BaseDVFileWriter(
                    OutputFileFactory.builderFor(table, 1, names++)
                            .format(FileFormat.PUFFIN)
                            .build(),
                    path -> null);
            try (writer) {
                writer.delete(task.file().location(), position, task.spec(), task.partition());
            }
            writer.result().deleteFiles().forEach(delta::addDeletes);
            delta.commit();
        }
        return "delete by position";
    }

    private String deleteByValue() throws IOException {
        Record row = recordOf(table.schema().asStruct());
        Types.NestedField field = table.schema().findField(1 + random.nextInt(3));
        Schema key = new Schema(field);
        EqualityDeleteWriter<Record> writer = Parquet.writeDeletes(newFile())
                .withSpec(table.spec())
                .withPartition(partitionOf(row))
                .rowSchema(key)
                .createWriterFunc(GenericParquetWriter::create)
                .equalityFieldIds(field.fieldId())
                .buildEqualityWriter();
        Record deleted = GenericRecord.create(key);
        deleted.set(0, row.getField(field.name()));
        try (writer) {
            writer.write(deleted);
        }
        table.newRowDelta().addDeletes(writer.toDeleteFile()).commit();
        return "delete %s = %s".formatted(field.fieldId(), deleted.get(0));
    }

    private String rename() {
        int id = any(anyStruct().fields()).fieldId();
        table.updateSchema()
                .renameColumn(pathOf(id), "name" + names++)
                .moveFirst(pathOf(id))
                .commit();
        return "rename and move " + id;
    }

    private String swapNames() {
        List<Types.NestedField> fields = anyStruct().fields();
        Types.NestedField one = fields.get(0);
        Types.NestedField other = fields.get(1);
        table.updateSchema()
                .renameColumn(pathOf(one.fieldId()), other.name())
                .renameColumn(pathOf(other.fieldId()), one.name())
                .commit();
        return "swap %s and %s".formatted(one.fieldId(), other.fieldId());
    }

    private String addField() {
        String name = "f" + (metadata().lastColumnId() + 1);
        table.updateSchema()
                .addColumn(random.nextBoolean() ? pathOf(ROUTE) : null, name, Types.IntegerType.get())
                .commit();
        return "add " + name;
    }

    private String widenOrDrop() {
        Types.NestedField field = any(TypeUtil.indexById(table.schema().asStruct()).values().stream()
                .filter(each -> each.type().equals(Types.IntegerType.get())
                        || each.type().equals(Types.LongType.get()))
                .toList());
        if (FIRST.findField(field.fieldId()) == null && random.nextBoolean()) {
            table.updateSchema().deleteColumn(pathOf(field.fieldId())).commit();
            return "drop " + field.fieldId();
        }
        table.updateSchema()
                .updateColumn(pathOf(field.fieldId()), Types.LongType.get())
                .commit();
        return "widen " + field.fieldId();
    }

    private String repartition() {
        int id = 1 + random.nextInt(3);
        table.spec().getFieldsBySourceId(id).stream()
                .findAny()
                .ifPresentOrElse(
                        field -> table.updateSpec().removeField(field.name()).commit(),
                        () -> table.updateSpec()
                                .addField(
                                        "by" + id,
                                        id == 1 ? Expressions.bucket(pathOf(id), 2) : Expressions.ref(pathOf(id)))
                                .commit());
        return "partition by " + table.spec().fields();
    }

    private String rewriteManifests() {
        table.rewriteManifests().clusterBy(file -> "all").commit();
        return "rewrite manifests";
    }

    private Record recordOf(Types.StructType struct) {
        Record row = GenericRecord.create(struct);
        struct.fields().forEach(field -> row.setField(field.name(), valueOf(field.type())));
        return row;
    }

    private @Nullable Object valueOf(Type type) {
        int number = random.nextInt(6);
        if (number == 0) {
            return null;
        }
        return switch (type.typeId()) {
            case STRUCT -> recordOf(type.asStructType());
            case LIST ->
                Stream.generate(() -> valueOf(type.asListType().elementType()))
                        .limit(number % 3)
                        .toList();
            case STRING -> "text " + number;
            case LONG -> Long.valueOf(number);
            default -> Integer.valueOf(number);
        };
    }

    private PartitionKey partitionOf(Record row) {
        PartitionKey partition = new PartitionKey(table.spec(), table.schema());
        partition.partition(row);
        return partition;
    }

    private Types.StructType anyStruct() {
        Schema schema = table.schema();
        return any(List.of(
                schema.asStruct(),
                schema.findType(ROUTE).asStructType(),
                schema.findType(7).asStructType()));
    }

    private String pathOf(int id) {
        return table.schema().findColumnName(id);
    }

    private OutputFile newFile() {
        return table.io().newOutputFile(table.locationProvider().newDataLocation(names++ + ".parquet"));
    }

    private <T> T any(List<T> some) {
        return some.get(random.nextInt(some.size()));
    }
}
