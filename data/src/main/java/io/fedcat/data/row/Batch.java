package io.fedcat.data.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.schema.ColumnType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Some rows of a table, column by column, each with its {@link Origin} and its {@linkplain Row#position position}. It is
 * immutable, and lies in the heap, so it can be kept or passed to another thread, and is never closed.
 */
public final class Batch {
    /** As many as a vector of DuckDB's has. */
    public static final int MAX_ROWS = 2048;

    /** For an origin and a position. */
    private static final int BYTES_PER_ROW = 24;

    private static final int BYTES_PER_VALUE = Long.BYTES + 1;

    private final int size;
    private final List<BatchColumn> columns;
    private final String[] originSources;
    private final int[] originLanes;
    private final long[] originPositions;
    private final long[] positions;

    Batch(
            int size,
            List<BatchColumn> columns,
            String[] originSources,
            int[] originLanes,
            long[] originPositions,
            long[] positions) {
        this.size = size;
        this.columns = columns;
        this.originSources = originSources;
        this.originLanes = originLanes;
        this.originPositions = originPositions;
        this.positions = positions;
    }

    public int size() {
        return size;
    }

    /** One for each column of the {@link Projection} that was read. There may be none. */
    public List<BatchColumn> columns() {
        return columns;
    }

    public BatchColumn column(int index) {
        return columns.get(index);
    }

    public String originSource(int row) {
        return originSources[row];
    }

    public int originLane(int row) {
        return originLanes[row];
    }

    public long originPosition(int row) {
        return originPositions[row];
    }

    public Origin origin(int row) {
        return new Origin(originSources[row], originLanes[row], originPositions[row]);
    }

    boolean hasOrigins() {
        return Arrays.stream(originPositions, 0, size).max().orElse(Origin.UNKNOWN.position())
                != Origin.UNKNOWN.position();
    }

    public long position(int row) {
        return positions[row];
    }

    /** It shares no memory with the batch. */
    public Row row(int row) {
        @Nullable Object[] values = new Object[columns.size()];
        for (int i = 0; i < values.length; i++) {
            values[i] = columns.get(i).get(row);
        }
        return Row.of(origin(row), positions[row], values);
    }

    public long heapBytes() {
        return (long) BYTES_PER_ROW * positions.length
                + columns.stream().mapToLong(BatchColumn::heapBytes).sum();
    }

    /** The same rows with other columns, which are not copied. */
    public Batch withColumns(List<BatchColumn> others) {
        return new Batch(size, List.copyOf(others), originSources, originLanes, originPositions, positions);
    }

    /** The same rows with three more columns: the source, lane and position of their origins. */
    public Batch withOriginColumns() {
        BytesColumn sources = new BytesColumn(ColumnType.of(ColumnType.Kind.STRING), size);
        byte[] name = {};
        for (int row = 0; row < size; row++) {
            if (row == 0 || !originSources[row].equals(originSources[row - 1])) {
                name = originSources[row].getBytes(UTF_8);
            }
            sources.setBytes(row, name, 0, name.length);
        }
        List<BatchColumn> all = new ArrayList<>(columns);
        all.add(sources);
        all.add(columnOf(ColumnType.of(ColumnType.Kind.INT), this::originLane));
        all.add(new NumberColumn(ColumnType.of(ColumnType.Kind.LONG), originPositions));
        return withColumns(all);
    }

    /** The same rows, with consecutive origins from one on. */
    public Batch numbered(Origin first) {
        return ofOrigins(first, size).withColumns(columns);
    }

    /** Rows without columns, with consecutive origins from one on. */
    public static Batch ofOrigins(Origin first, int rows) {
        String[] sources = new String[rows];
        Arrays.fill(sources, first.source());
        int[] lanes = new int[rows];
        Arrays.fill(lanes, first.lane());
        long[] positions = new long[rows];
        Arrays.setAll(positions, row -> first.position() + row);
        return new Batch(rows, List.of(), sources, lanes, positions, positions);
    }

    public Batch withPositions(IntToLongFunction ofRow) {
        long[] others = new long[size];
        Arrays.setAll(others, ofRow);
        return new Batch(size, columns, originSources, originLanes, originPositions, others);
    }

    /** The rows that pass a test, which may be none. Nothing is copied if all do. */
    public Batch filter(IntPredicate keepsRow) {
        int[] kept = IntStream.range(0, size).filter(keepsRow).toArray();
        if (kept.length == size) {
            return this;
        }
        Builder some =
                new Builder(kept.length, columns.stream().map(BatchColumn::type).toList(), Long.MAX_VALUE);
        for (int row : kept) {
            for (int i = 0; i < columns.size(); i++) {
                some.column(i).copy(some.row(), columns.get(i), row);
            }
            some.endRow(originSources[row], originLanes[row], originPositions[row], positions[row]);
        }
        return some.build();
    }

    /** Writes the rows and their origins, for {@link #read} in this process. They take no more than {@link #heapBytes}. */
    public void write(ByteBuffer out, ToIntFunction<String> codeOfSource) {
        out.putInt(size);
        columns.forEach(column -> column.write(out, size));
        int code = 0;
        for (int row = 0; row < size; row++) {
            code = row > 0 && originSources[row].equals(originSources[row - 1])
                    ? code
                    : codeOfSource.applyAsInt(originSources[row]);
            out.putInt(code).putInt(originLanes[row]).putLong(originPositions[row]);
        }
    }

    public static Batch read(ByteBuffer in, List<ColumnType> types, IntFunction<String> sourceOfCode) {
        Builder into = new Builder(in.getInt(), types, Long.MAX_VALUE);
        into.size = into.positions.length;
        for (BatchColumn column : into.columns) {
            column.read(in, into.size);
        }
        for (int row = 0; row < into.size; row++) {
            into.originSources[row] = sourceOfCode.apply(in.getInt());
            into.originLanes[row] = in.getInt();
            into.originPositions[row] = in.getLong();
        }
        return into.build();
    }

    /** A number for each row, as a column of ints or longs. */
    public BatchColumn columnOf(ColumnType type, IntToLongFunction ofRow) {
        NumberColumn column = new NumberColumn(type, size);
        for (int row = 0; row < size; row++) {
            column.setBits(row, ofRow.applyAsLong(row));
        }
        return column;
    }

    /** Makes a batch row by row. A row is set in every column, and counts once it has been ended. */
    public static final class Builder {
        private final BatchColumn[] columns;
        private final String[] originSources;
        private final int[] originLanes;
        private final long[] originPositions;
        private final long[] positions;
        private final long mostBytes;
        private int size;
        private long bytes;
        private long bytesRead;

        private Builder(int capacity, List<ColumnType> types, long mostBytes) {
            this.columns = new BatchColumn[types.size()];
            Arrays.setAll(columns, i -> BatchColumn.of(types.get(i), capacity));
            this.originSources = new String[capacity];
            this.originLanes = new int[capacity];
            this.originPositions = new long[capacity];
            this.positions = new long[capacity];
            this.mostBytes = mostBytes;
        }

        /** For at least one row, however long. It is full with the row that passes either limit. */
        public static Builder of(List<ColumnType> types, long mostRows, long mostBytes) {
            long fitting = mostBytes / (BYTES_PER_ROW + (long) BYTES_PER_VALUE * types.size());
            return new Builder((int) Math.max(1, Math.min(MAX_ROWS, Math.min(mostRows, fitting))), types, mostBytes);
        }

        /** What the rows that have been ended take. */
        public long bytes() {
            return bytes;
        }

        /** The number of the row that is being set. */
        public int row() {
            return size;
        }

        public BatchColumn column(int index) {
            return columns[index];
        }

        public void endRow(String originSource, int originLane, long originPosition, long position) {
            originSources[size] = originSource;
            originLanes[size] = originLane;
            originPositions[size] = originPosition;
            positions[size] = position;
            bytes += bytesOf(size, size + 1);
            size++;
        }

        /** Ends some rows that have no origin yet. */
        public void endRows(int count) {
            Arrays.fill(originSources, size, size + count, Origin.UNKNOWN.source());
            Arrays.fill(originLanes, size, size + count, Origin.UNKNOWN.lane());
            Arrays.fill(originPositions, size, size + count, Origin.UNKNOWN.position());
            bytes += bytesOf(size, size + count);
            size += count;
        }

        /** What some rows that have been set take. */
        public long bytesOf(int from, int to) {
            long sum = (to - from) * (BYTES_PER_ROW + (long) BYTES_PER_VALUE * columns.length);
            for (BatchColumn column : columns) {
                sum += column.lengthOf(from, to);
            }
            return sum;
        }

        /** How many more rows can be set. */
        public int room() {
            return positions.length - size;
        }

        /** @param row with a value, or null, for each column */
        public void add(Row row) {
            for (int i = 0; i < columns.length; i++) {
                columns[i].set(size, row.get(i));
            }
            Origin origin = row.origin();
            endRow(origin.source(), origin.lane(), origin.position(), row.position());
        }

        /** Counts a record's length, so that a narrow batch of long records does not keep its reader waiting. */
        public void countRead(long recordBytes) {
            bytesRead += recordBytes;
        }

        /** Ends the batch here, as when the next row must be waited for. */
        public void finish() {
            bytesRead = mostBytes;
        }

        boolean isFull() {
            return size == positions.length || (size > 0 && Math.max(bytes, bytesRead) >= mostBytes);
        }

        /** The builder must not be used again. */
        public Batch build() {
            return new Batch(size, List.of(columns), originSources, originLanes, originPositions, positions);
        }
    }
}
