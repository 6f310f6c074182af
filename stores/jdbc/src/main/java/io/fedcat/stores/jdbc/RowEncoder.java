package io.fedcat.stores.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.Projection;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.stores.jdbc.sql.Kind;
import io.fedcat.stores.jdbc.sql.RowSink;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Writes the versions of one revision, as {@link RowCodec} reads them. */
final class RowEncoder {
    /** No database refuses a row, or a key, of fewer bytes. */
    private static final int SURELY_FITS = 2000;

    private final Projection columns;
    private final long revision;
    private final int[] numbers;
    private final boolean[] placed;
    private final Cell[] cells;
    private final RowSink sink;
    private final long mostBytesInRow;
    private final Checksum checksum = new Checksum();
    private final ByteWriter valueChecksums = new ByteWriter();

    private String source = "";
    private byte[] sourceBytes = {};

    /** @param mayPack whether the catalog's level allows {@linkplain RowCodec packed} values */
    RowEncoder(Transaction sql, String table, Fields fields, Projection columns, long revision, boolean mayPack)
            throws SQLException {
        this.columns = columns;
        this.revision = revision;
        this.numbers = fields.numbers(columns);
        this.placed = new boolean[columns.size()];
        this.cells = new Cell[columns.size()];
        this.mostBytesInRow = mayPack ? sql.dialect().mostBytesInRow() : Long.MAX_VALUE;
        List<String> names =
                new ArrayList<>(RowCodec.HEAD.stream().map(Fields::quote).toList());
        List<Kind> kinds = new ArrayList<>(RowCodec.HEAD_KINDS);
        for (int i = 0; i < cells.length; i++) {
            Kind kind = Kind.of(columns.types().get(i));
            cells[i] = new Cell(kind);
            placed[i] = fields.hasColumn(columns.fields().get(i));
            if (placed[i]) {
                names.add(fields.expression(columns.fields().get(i)));
                kinds.add(kind);
            }
        }
        this.sink = sql.sink(table, names, kinds);
    }

    void add(Batch batch, int row, long position) throws SQLException {
        load(batch, row);
        write(batch, row, position);
    }

    /**
     * As {@link #add}, but a row that may be too large is sent by itself.
     *
     * @throws io.fedcat.data.error.MisfitException if it is
     */
    void addCarefully(Batch batch, int row, int lane, long position, Transaction sql) throws SQLException {
        load(batch, row);
        if (IntStream.range(0, cells.length)
                        .mapToLong(i -> 2L * cells[i].length() + cells[i].bytesInRow())
                        .sum()
                <= SURELY_FITS) {
            write(batch, row, position);
            return;
        }
        sink.flush();
        try {
            write(batch, row, position);
            sink.flush();
        } catch (SQLException e) {
            if (!sql.dialect().isTooLarge(e)) {
                throw e;
            }
            // The message of a batch has the row's values in it.
            String why = String.valueOf((e.getNextException() == null ? e : e.getNextException()).getMessage());
            throw columns.misfit(
                    lane,
                    position,
                    "it or its key is too large for the row store (%s)"
                            .formatted(why.lines().findFirst().orElse("")));
        }
    }

    void addDeleted(long position) throws SQLException {
        checksum.add(position).add(revision);
        sink.whole(position);
        sink.whole(revision);
        // The origin's three columns, and the values' checksums.
        for (int i = 0; i < 4; i++) {
            checksum.add(null);
            sink.nothing();
        }
        sink.whole(checksum.finish());
        for (boolean hasColumn : placed) {
            if (hasColumn) {
                sink.nothing();
            }
        }
        sink.endRow();
    }

    /** Sends the last rows, and returns whether all must be read back. */
    boolean finish() throws SQLException {
        sink.flush();
        return sink.mayChangeRows();
    }

    private void load(Batch batch, int row) {
        for (int i = 0; i < cells.length; i++) {
            cells[i].load(batch.column(i), row);
        }
    }

    private void write(Batch batch, int row, long position) throws SQLException {
        boolean isWide = listValues();
        if (!batch.originSource(row).equals(source)) {
            source = batch.originSource(row);
            sourceBytes = source.getBytes(UTF_8);
        }
        sink.whole(position);
        sink.whole(revision);
        sink.text(sourceBytes, 0, sourceBytes.length);
        sink.whole(batch.originLane(row));
        sink.whole(batch.originPosition(row));
        sink.binary(valueChecksums.array(), 0, valueChecksums.size());
        sink.whole(checksum.add(position)
                .add(revision)
                .addText(sourceBytes, 0, sourceBytes.length)
                .add(batch.originLane(row))
                .add(batch.originPosition(row))
                .addBinary(valueChecksums.array(), 0, valueChecksums.size())
                .finish());
        for (int i = 0; i < cells.length; i++) {
            if (!isPacked(i, isWide)) {
                cells[i].writeTo(sink);
            } else if (placed[i]) {
                sink.nothing();
            }
        }
        sink.endRow();
    }

    /** Fills {@link #valueChecksums}, and returns whether the row is too wide for its SQL columns. */
    private boolean listValues() {
        int count = 0;
        long bytesInRow = 0;
        for (int i = 0; i < cells.length; i++) {
            count += cells[i].isNull() ? 0 : 1;
            bytesInRow += placed[i] ? cells[i].bytesInRow() : 0;
        }
        valueChecksums.clear().number(count);
        for (int i = 0; i < cells.length; i++) {
            if (!cells[i].isNull()) {
                valueChecksums
                        .number(numbers[i])
                        .number(cells[i].addTo(checksum).finish() & RowCodec.VALUE_CHECKSUM_MASK);
            }
        }
        boolean isWide = bytesInRow > mostBytesInRow;
        for (int i = 0; i < cells.length; i++) {
            if (isPacked(i, isWide) && !cells[i].isNull()) {
                cells[i].pack(valueChecksums
                        .number(numbers[i])
                        .text(columns.fields().get(i).name()));
            }
        }
        return isWide;
    }

    /** A key stays in its column, for the index. */
    private boolean isPacked(int column, boolean isWide) {
        return !placed[column] || (isWide && !columns.columns().get(column).key());
    }
}
