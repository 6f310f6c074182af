package io.fedcat.stores.iceberg.parquet;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.stores.DataFile;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/** Streams the rows of one Parquet file, through DuckDB. */
public final class ParquetReader implements RowReader {
    private final DataFile file;
    private final List<FileField> fields;
    private final int columns;
    private final LocalCopies local;
    private final String path;
    private final Connection database;

    private @Nullable ResultSet result;
    private long position;

    public ParquetReader(FileIO io, DataFile file, Projection projection) {
        this.file = file;
        this.fields = FileField.of(projection);
        this.columns = projection.size();
        this.local = new LocalCopies(io);
        try {
            this.path = local.withFields(file.path(), fields);
            this.database = Sql.connectStreaming();
        } catch (StoreException e) {
            local.close();
            throw e;
        } catch (SQLException e) {
            local.close();
            throw new StoreException("could not start DuckDB", e);
        }
    }

    /** One of these files that has no field ids, and so would read as all nulls. */
    public static Optional<String> anyWithoutFieldIds(List<String> paths) {
        String query = "SELECT file_name FROM parquet_schema(%s) GROUP BY ALL HAVING count(field_id) = 0 LIMIT 1"
                .formatted(Sql.paths(paths));
        try (Connection database = Sql.connect();
                Statement sql = database.createStatement();
                ResultSet result = sql.executeQuery(query)) {
            return result.next() ? Optional.of(result.getString(1)) : Optional.empty();
        } catch (SQLException e) {
            throw new MissingDataException("could not read a Parquet file", e);
        }
    }

    @Override
    public @Nullable Row next() {
        if (position == file.rows()) {
            return null;
        }
        try {
            if (result == null) {
                String select = Sql.each(fields, field -> Sql.asStored(field, Sql.name(field)));
                result = database.createStatement()
                        .executeQuery("SELECT %s FROM %s".formatted(select, Sql.readParquet(List.of(path), fields)));
            }
            if (!result.next()) {
                throw new MissingDataException(
                        "expected %d rows in %s; found %d".formatted(file.rows(), file.path(), position));
            }
            @Nullable Object[] values = new Object[columns];
            for (int i = 0; i < columns; i++) {
                values[i] = value(result, i + 1, fields.get(i).type());
            }
            return Row.of(origin(result), position++, values);
        } catch (SQLException e) {
            throw new MissingDataException("could not read " + file.path(), e);
        }
    }

    private Origin origin(ResultSet row) throws SQLException {
        String source = row.getString(columns + 1);
        return source == null ? Origin.UNKNOWN : new Origin(source, row.getInt(columns + 2), row.getLong(columns + 3));
    }

    private static @Nullable Object value(ResultSet row, int index, ColumnType type) throws SQLException {
        if (type.kind() == ColumnType.Kind.BINARY) {
            byte[] bytes = row.getBytes(index);
            return bytes == null ? null : ByteBuffer.wrap(bytes).asReadOnlyBuffer();
        }
        Object stored = row.getObject(index);
        return stored == null ? null : IcebergTypes.toValue(stored, type);
    }

    @Override
    public void close() {
        try (local) {
            database.close();
        } catch (SQLException e) {
            throw new StoreException("could not stop DuckDB", e);
        }
    }
}
