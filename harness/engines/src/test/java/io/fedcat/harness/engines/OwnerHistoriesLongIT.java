package io.fedcat.harness.engines;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.fedcat.client.FedcatClient;
import io.fedcat.engines.duckdb.QueryResult;
import io.fedcat.engines.duckdb.SqlEngine;
import io.fedcat.engines.rest.export.SnapshotExporter;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.harness.engines.differential.DiskFileIO;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.stores.attach.ColumnMatcher;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * After each of an owner's writes, deletes, and changes of schema and partitioning, SQL and the front show the rows that Iceberg's own
 * reader finds in the owner's table. fedcat's table calls each field {@code f} and the owner's id, whatever the owner calls it.
 */
@Timeout(600)
class OwnerHistoriesLongIT {
    private static final TableName NAME = TableName.parse("t.calls");

    /** A struct cannot lose a field, so those that the owner has dropped stay, and are null. */
    private final Map<Integer, String> ofRoute = new TreeMap<>();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void everySnapshotReadsAsItsOwnerReadsIt(int seed, @TempDir Path dir) throws IOException {
        try (LocalCluster cluster = LocalCluster.in(dir.resolve("cluster"))
                        .nodes(1)
                        .inMemory()
                        .start();
                FedcatClient client = cluster.connect();
                Stores stores = new Stores();
                RandomOwner owner = new RandomOwner(dir, new Random(seed), 2 + seed % 2)) {
            commit(
                    client,
                    new CreateTable(
                            NAME,
                            List.of(new ColumnSpec("f1", ColumnType.parse("long"), false)),
                            List.of(SourceSpec.files(
                                    "files", dir.resolve("files").toString()))));
            SqlEngine engine = new SqlEngine(stores);
            SnapshotExporter front = new SnapshotExporter(stores);
            List<String> history = new ArrayList<>();
            for (; history.size() < 30; history.add(owner.step())) {
                assertThatCode(() -> follow(client, owner)).as("%s", history).doesNotThrowAnyException();
                List<Map<String, Object>> expected = rowsOf(owner.table(), field -> "f" + field.fieldId());

                assertThat(query(engine, client, "FROM t.calls"))
                        .as("%s", history)
                        .containsExactlyInAnyOrderElementsOf(expected);
                assertThat(query(engine, client, "SELECT f1 FROM t.calls WHERE f3 = 2 OR f2 IS NULL"))
                        .as("%s", history)
                        .hasSameSizeAs(expected.stream()
                                .filter(row -> "2".equals(row.get("f3")) || !row.containsKey("f2"))
                                .toList());
                if (history.size() % 5 == 4) {
                    BaseTable served = new BaseTable(
                            new StaticTableOperations(front.export(tableOf(client)), new DiskFileIO()), "front");
                    assertThat(rowsOf(served, Types.NestedField::name))
                            .as("%s", history)
                            .containsExactlyInAnyOrderElementsOf(expected);
                }
            }
        }
    }

    /** Gives the table the owner's columns, and then the owner's snapshot. */
    private void follow(FedcatClient client, RandomOwner owner) {
        Table table = tableOf(client);
        Map<String, Column> left =
                table.schema().columns().stream().collect(Collectors.toMap(Column::name, column -> column));
        List<SchemaEdit> edits = new ArrayList<>();
        Map<String, String> mapped = new HashMap<>();
        for (Types.NestedField field : owner.table().schema().columns()) {
            String name = "f" + field.fieldId();
            ColumnType type = ColumnType.parse(typeOf(field.fieldId(), field.type()));
            Column column = left.remove(name);
            if (column == null) {
                edits.add(new SchemaEdit.Add(name, type));
                mapped.put(name, field.name());
            } else if (column.type().children().size() < type.children().size()) {
                edits.add(new SchemaEdit.Widen(name, type));
            }
        }
        left.keySet().forEach(name -> edits.add(new SchemaEdit.Drop(name)));
        if (!edits.isEmpty()) {
            commit(client, new Alter(NAME, table.schema().id(), edits));
        }
        Table altered = tableOf(client);
        SourceSpec history = new ColumnMatcher(
                        Stores.inspect(owner.metadata().metadataFileLocation()), altered, mapped, List.of())
                .asSource("history");
        long schemaId = altered.schema().id();
        commit(
                client,
                altered.find("history").isPresent()
                        ? AttachSource.replacing(NAME, schemaId, history)
                        : new AttachSource(NAME, schemaId, history));
    }

    private String typeOf(int id, Type type) {
        if (type.isListType()) {
            return "list<%s>"
                    .formatted(typeOf(
                            type.asListType().elementId(), type.asListType().elementType()));
        }
        if (!type.isStructType()) {
            return type.equals(Types.StringType.get()) ? "string" : "long";
        }
        Map<Integer, String> fields = id == RandomOwner.ROUTE ? ofRoute : new TreeMap<>();
        type.asStructType()
                .fields()
                .forEach(field -> fields.put(field.fieldId(), typeOf(field.fieldId(), field.type())));
        return fields.entrySet().stream()
                .map(field -> "f%s: %s".formatted(field.getKey(), field.getValue()))
                .collect(joining(", ", "struct<", ">"));
    }

    private static List<Map<String, Object>> rowsOf(
            org.apache.iceberg.Table table, Function<Types.NestedField, String> nameOf) throws IOException {
        List<Map<String, Object>> rows = new ArrayList<>();
        try (CloseableIterable<Record> records = IcebergGenerics.read(table).build()) {
            records.forEach(row -> rows.add(fieldsOf(row, table.schema().asStruct(), nameOf)));
        }
        return rows;
    }

    private static Map<String, Object> fieldsOf(
            Record row, Types.StructType type, Function<Types.NestedField, String> nameOf) {
        Map<String, Object> fields = new TreeMap<>();
        type.fields().forEach(field -> put(fields, nameOf.apply(field), row.getField(field.name()), nameOf));
        return fields;
    }

    private static List<Map<String, Object>> query(SqlEngine engine, FedcatClient client, String sql) {
        List<Map<String, Object>> rows = new ArrayList<>();
        try (QueryResult result = engine.query(sql, CutSource.newest(client))) {
            for (List<@Nullable Object> row = result.next(); row != null; row = result.next()) {
                Map<String, Object> fields = new TreeMap<>();
                for (int i = 0; i < row.size(); i++) {
                    put(fields, result.columns().get(i).name(), row.get(i), Types.NestedField::name);
                }
                rows.add(fields);
            }
        }
        return rows;
    }

    private static void put(
            Map<String, Object> fields,
            String name,
            @Nullable Object value,
            Function<Types.NestedField, String> nameOf) {
        if (value != null) {
            fields.put(name, plain(value, nameOf));
        }
    }

    /** Scalars become text, and structs become maps without their nulls. */
    private static Object plain(@Nullable Object value, Function<Types.NestedField, String> nameOf) {
        if (value instanceof Record row) {
            return fieldsOf(row, row.struct(), nameOf);
        }
        if (value instanceof Map<?, ?> struct) {
            Map<String, Object> fields = new TreeMap<>();
            struct.forEach((name, inner) -> put(fields, name.toString(), inner, nameOf));
            return fields;
        }
        return value instanceof List<?> items
                ? items.stream().map(item -> plain(item, nameOf)).toList()
                : String.valueOf(value);
    }

    private static Table tableOf(FedcatClient client) {
        return client.cut(NAME).join().table();
    }

    private static void commit(FedcatClient client, Change change) {
        client.submit(Commit.of("test", change)).join().orThrow();
    }
}
