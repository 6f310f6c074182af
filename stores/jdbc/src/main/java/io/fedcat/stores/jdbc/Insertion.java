package io.fedcat.stores.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.row.BatchMemory;
import io.fedcat.data.row.HeapSize;
import io.fedcat.stores.jdbc.sql.RowSink;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds rows by {@code INSERT}, which every database has. */
final class Insertion implements RowSink {
    private final Transaction sql;
    private final String statement;
    private final List<@Nullable Object> row = new ArrayList<>();
    private final List<@Nullable Object[]> rows = new ArrayList<>();
    private long bytes;

    Insertion(Transaction sql, String table, List<String> columns) {
        this.sql = sql;
        this.statement = "INSERT INTO %s (%s) VALUES (%s)"
                .formatted(
                        table, String.join(", ", columns), String.join(", ", Collections.nCopies(columns.size(), "?")));
    }

    @Override
    public void nothing() {
        row.add(null);
    }

    @Override
    public void whole(long value) {
        row.add(value);
    }

    @Override
    public void real(double value) {
        row.add(value);
    }

    @Override
    public void text(byte[] utf8, int offset, int length) {
        row.add(new String(utf8, offset, length, UTF_8));
    }

    @Override
    public void binary(byte[] value, int offset, int length) {
        row.add(Arrays.copyOfRange(value, offset, offset + length));
    }

    @Override
    public void endRow() throws SQLException {
        bytes += HeapSize.ofRow(row);
        rows.add(row.toArray());
        row.clear();
        if (bytes >= BatchMemory.BATCH_BYTES) {
            flush();
        }
    }

    @Override
    public void flush() throws SQLException {
        if (!rows.isEmpty()) {
            sql.executeEach(statement, rows);
            rows.clear();
            bytes = 0;
        }
    }

    @Override
    public boolean mayChangeRows() {
        return true;
    }
}
