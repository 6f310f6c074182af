package io.fedcat.stores.jdbc.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.row.BatchMemory;
import io.fedcat.stores.jdbc.sql.Kind;
import io.fedcat.stores.jdbc.sql.RowSink;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.core.Oid;

/**
 * Adds rows by {@code COPY} in the binary format, which the server neither parses nor plans. Each page is a statement of its own
 * and is sent at once, since {@link Sessions} takes a long statement that waits for its client for a frozen one.
 */
final class BinaryCopy implements RowSink {
    /** The format's signature, no flags and no extension. */
    private static final byte[] HEADER = "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(ISO_8859_1);

    private static final int NULL = -1;
    private static final int FIRST_BYTES = 16 << 10;

    /** {@code COPY} obeys no rule, and refuses a table with a policy. */
    private static final String PLAIN_COLUMNS = """
            SELECT '"' || replace(attname, '"', '""') || '"', atttypid FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
            WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped AND relkind = 'r' AND NOT relhastriggers""";

    private final Connection connection;
    private final String statement;
    private final List<Kind> kinds;
    private ByteBuffer page = ByteBuffer.allocate(FIRST_BYTES).put(HEADER);
    private int column;

    private BinaryCopy(Connection connection, String statement, List<Kind> kinds) {
        this.connection = connection;
        this.statement = statement;
        this.kinds = kinds;
    }

    /** It is empty if the table has a trigger, or a column of another type than fedcat gave it, since either could change a value. */
    static Optional<RowSink> into(Connection connection, String table, List<String> columns, List<Kind> kinds)
            throws SQLException {
        Map<String, Long> types = new HashMap<>();
        try (PreparedStatement query = connection.prepareStatement(PLAIN_COLUMNS)) {
            query.setString(1, table);
            try (ResultSet found = query.executeQuery()) {
                while (found.next()) {
                    types.put(found.getString(1), found.getLong(2));
                }
            }
        }
        // Frozen rows spare their first reader writing each page again. No revision that an older snapshot knows shows
        // them.
        String statement = "COPY %s (%s) FROM STDIN (FORMAT binary, FREEZE %s)"
                .formatted(table, String.join(", ", columns), !table.equals("versions"));
        return IntStream.range(0, columns.size())
                        .allMatch(i -> types.getOrDefault(columns.get(i), 0L) == typeOf(kinds.get(i)))
                ? Optional.of(new BinaryCopy(connection, statement, kinds))
                : Optional.empty();
    }

    @Override
    public void nothing() {
        next(0).putInt(NULL);
    }

    @Override
    public void whole(long value) {
        if (kinds.get(column) == Kind.SHORT_WHOLE) {
            next(Integer.BYTES).putInt(Integer.BYTES).putInt(Math.toIntExact(value));
        } else {
            next(Long.BYTES).putInt(Long.BYTES).putLong(value);
        }
    }

    @Override
    public void real(double value) {
        next(Double.BYTES).putInt(Double.BYTES).putDouble(value);
    }

    @Override
    public void text(byte[] utf8, int offset, int length) {
        for (int i = offset; i < offset + length; i++) {
            if ((utf8[i] & ~1) == 0) {
                byte[] escaped = PostgresDialect.escape(new String(utf8, offset, length, UTF_8))
                        .getBytes(UTF_8);
                binary(escaped, 0, escaped.length);
                return;
            }
        }
        binary(utf8, offset, length);
    }

    @Override
    public void binary(byte[] bytes, int offset, int length) {
        next(length).putInt(length).put(bytes, offset, length);
    }

    @Override
    public void endRow() throws SQLException {
        column = 0;
        if (page.position() >= BatchMemory.BATCH_BYTES) {
            flush();
        }
    }

    @Override
    public void flush() throws SQLException {
        if (page.position() == HEADER.length) {
            return;
        }
        page.putShort((short) NULL);
        CopyIn copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn(statement);
        try {
            copy.writeToCopy(page.array(), 0, page.position());
            copy.endCopy();
        } finally {
            if (copy.isActive()) {
                // The driver would block every later statement, and the pool does not see what fails here.
                connection.abort(Runnable::run);
            }
        }
        page.position(HEADER.length);
    }

    @Override
    public boolean mayChangeRows() {
        return false;
    }

    /** Makes room for the next value, with its length, and for what begins a row and ends a page. */
    private ByteBuffer next(int length) {
        int needed = length + Integer.BYTES + 2 * Short.BYTES;
        if (page.remaining() < needed) {
            int usual = (int) Math.min(2L * page.capacity(), BatchMemory.BATCH_BYTES + FIRST_BYTES);
            int end = page.position() + needed;
            page = ByteBuffer.allocate(end <= usual ? usual : end + end / 4).put(page.flip());
        }
        if (column++ == 0) {
            page.putShort((short) kinds.size());
        }
        return page;
    }

    private static int typeOf(Kind kind) {
        return switch (kind) {
            case WHOLE -> Oid.INT8;
            case SHORT_WHOLE -> Oid.INT4;
            case REAL -> Oid.FLOAT8;
            case TEXT -> Oid.TEXT;
            case BINARY -> Oid.BYTEA;
        };
    }
}
