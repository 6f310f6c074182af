package io.fedcat.stores.iceberg.parquet;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;

/** Reads from a new file what its manifest will say of it: its rows, and the nulls and range of each field. */
final class FileMetrics {
    /** As Iceberg's own writers do, to keep manifests small. */
    private static final int MAX_FIELDS = 100;

    private static final int MAX_CHARACTERS = 16;

    private final long rows;
    private final Map<Integer, Long> values = new HashMap<>();
    private final Map<Integer, Long> nulls = new HashMap<>();
    private final Map<Integer, ByteBuffer> lower = new HashMap<>();
    private final Map<Integer, ByteBuffer> upper = new HashMap<>();

    private FileMetrics(long rows) {
        this.rows = rows;
    }

    static Metrics of(List<ColumnVector> columns) {
        FileMetrics metrics = new FileMetrics(columns.get(0).size());
        List<FileField> fields =
                measured(columns.stream().map(ColumnVector::field).toList());
        columns.stream().filter(column -> fields.contains(column.field())).forEach(column -> {
            Optional<ColumnVector.Bounds> bounds = column.bounds();
            metrics.add(
                    column.field(),
                    column.nullCount(),
                    bounds.map(ColumnVector.Bounds::least).orElse(null),
                    bounds.map(ColumnVector.Bounds::most).orElse(null));
        });
        return metrics.build();
    }

    static Metrics read(Connection database, String path, List<FileField> all) throws SQLException {
        List<FileField> fields = measured(all);
        String query = "SELECT count(*), %s FROM %s"
                .formatted(Sql.each(fields, FileMetrics::aggregates), Sql.readParquet(List.of(path), fields));
        try (Statement sql = database.createStatement();
                ResultSet result = sql.executeQuery(query)) {
            result.next();
            int next = 1;
            FileMetrics metrics = new FileMetrics(result.getLong(next++));
            for (FileField field : fields) {
                metrics.add(
                        field,
                        metrics.rows - result.getLong(next++),
                        result.getObject(next++),
                        result.getObject(next++));
            }
            return metrics.build();
        }
    }

    private static List<FileField> measured(List<FileField> all) {
        return all.stream()
                .filter(field -> IcebergTypes.hasRange(field.type()))
                .limit(MAX_FIELDS)
                .toList();
    }

    private void add(FileField field, long nullCount, @Nullable Object least, @Nullable Object most) {
        values.put(field.id(), rows);
        nulls.put(field.id(), nullCount);
        put(lower, field, least instanceof String text ? UnicodeUtil.truncateStringMin(text, MAX_CHARACTERS) : least);
        put(upper, field, most instanceof String text ? UnicodeUtil.truncateStringMax(text, MAX_CHARACTERS) : most);
    }

    private Metrics build() {
        return new Metrics(rows, null, values, nulls, null, lower, upper);
    }

    private static String aggregates(FileField field) {
        String name = Sql.name(field);
        return "count(%s), %s, %s"
                .formatted(name, Sql.asStored(field, "min(" + name + ")"), Sql.asStored(field, "max(" + name + ")"));
    }

    private static void put(Map<Integer, ByteBuffer> bounds, FileField field, @Nullable Object bound) {
        if (bound != null) {
            Type type = IcebergTypes.of(field.type());
            bounds.put(field.id(), Conversions.toByteBuffer(type, bound));
        }
    }
}
