package io.fedcat.data.row;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A column of structs, lists or maps. A row's <b>entries</b> are consecutive rows of the columns of its type's children: one for a struct,
 * one for each element or key otherwise, and none for a null.
 */
public final class NestedColumn extends BatchColumn {
    private static final int FIRST_ENTRIES = 16;
    private static final int COMPARED_KEYS = 16;
    private static final int BYTES_PER_ENTRY = Long.BYTES + 1;

    /** Each row's first entry, and then the one after the last row's. */
    private final int[] offsets;

    private final BatchColumn[] children;

    NestedColumn(NestedType type, int capacity) {
        this(
                type,
                new int[capacity + 1],
                type.children().stream()
                        .map(child -> of(child.type(), FIRST_ENTRIES))
                        .toArray(BatchColumn[]::new));
    }

    private NestedColumn(ColumnType type, int[] offsets, BatchColumn[] children) {
        super(type, offsets.length - 1);
        this.offsets = offsets;
        this.children = children;
    }

    /** {@link #addEntry} may replace it. */
    public BatchColumn child(int index) {
        return children[index];
    }

    public int firstEntry(int row) {
        return offsets[row];
    }

    public int entries(int row) {
        return offsets[row + 1] - offsets[row];
    }

    /** Makes a row one that is not null, and has no entry yet. */
    public void setEmpty(int row) {
        offsets[row + 1] = offsets[row];
        nulls[row] = false;
    }

    /** Gives the last row one more entry, and returns it. It must then be set in each child. */
    public int addEntry(int row) {
        int entry = offsets[row + 1];
        for (int i = 0; i < children.length; i++) {
            if (entry == children[i].nulls.length) {
                children[i] = children[i].grown(entry, Math.multiplyExact(entry, 2));
            }
        }
        return offsets[row + 1]++;
    }

    /** Whether a map in this row, at any depth, has a key twice or a null for one. */
    public boolean hasBadKey(int row) {
        boolean isMap = type instanceof NestedType.MapOf;
        Set<Object> seen = isMap && entries(row) > COMPARED_KEYS ? new HashSet<>() : null;
        for (int entry = offsets[row]; entry < offsets[row + 1]; entry++) {
            if (isMap
                    && (children[0].isNull(entry)
                            || (seen == null
                                    ? isAmong(children[0], entry, offsets[row])
                                    : !seen.add(children[0].valueAt(entry))))) {
                return true;
            }
            for (BatchColumn child : children) {
                if (child instanceof NestedColumn nested && nested.hasBadKey(entry)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean isAmong(BatchColumn keys, int entry, int first) {
        for (int other = first; other < entry; other++) {
            boolean isSame = keys instanceof BytesColumn bytes
                    ? Arrays.equals(
                            bytes.data(),
                            bytes.offset(entry),
                            bytes.offset(entry + 1),
                            bytes.data(),
                            bytes.offset(other),
                            bytes.offset(other + 1))
                    : keys.valueAt(entry).equals(keys.valueAt(other));
            if (isSame) {
                return true;
            }
        }
        return false;
    }

    @Override
    public void setNull(int row) {
        offsets[row + 1] = offsets[row];
        nulls[row] = true;
    }

    @Override
    Object valueAt(int row) {
        if (type instanceof NestedType.ListOf) {
            return IntStream.range(offsets[row], offsets[row + 1])
                    .mapToObj(children[0]::get)
                    .toList();
        }
        Map<Object, @Nullable Object> values = new LinkedHashMap<>();
        if (type instanceof NestedType.Struct) {
            for (int i = 0; i < children.length; i++) {
                values.put(type.children().get(i).name(), children[i].get(offsets[row]));
            }
        } else {
            for (int entry = offsets[row]; entry < offsets[row + 1]; entry++) {
                values.put(children[0].valueAt(entry), children[1].get(entry));
            }
        }
        return Collections.unmodifiableMap(values);
    }

    @Override
    void setValue(int row, Object value) {
        setEmpty(row);
        if (type instanceof NestedType.Struct) {
            int entry = addEntry(row);
            for (int i = 0; i < children.length; i++) {
                children[i].set(
                        entry, ((Map<?, ?>) value).get(type.children().get(i).name()));
            }
        } else if (type instanceof NestedType.ListOf) {
            for (Object element : (List<?>) value) {
                int entry = addEntry(row);
                children[0].set(entry, element);
            }
        } else {
            for (Map.Entry<?, ?> pair : ((Map<?, ?>) value).entrySet()) {
                int entry = addEntry(row);
                children[0].setValue(entry, pair.getKey());
                children[1].set(entry, pair.getValue());
            }
        }
    }

    @Override
    void copy(int row, BatchColumn from, int theirs) {
        NestedColumn other = (NestedColumn) from;
        setEmpty(row);
        for (int source = other.offsets[theirs]; source < other.offsets[theirs + 1]; source++) {
            int entry = addEntry(row);
            for (int i = 0; i < children.length; i++) {
                children[i].copy(entry, other.children[i], source);
            }
        }
        nulls[row] = other.nulls[theirs];
    }

    @Override
    void gather(BatchColumn[] byBatch, int[] references) {
        for (int row = 0; row < references.length; row++) {
            copy(row, Gathering.columnOf(byBatch, references[row]), Gathering.rowOf(references[row]));
        }
    }

    @Override
    public long lengthOf(int from, int to) {
        long length = 0;
        for (BatchColumn child : children) {
            length +=
                    (long) BYTES_PER_ENTRY * (offsets[to] - offsets[from]) + child.lengthOf(offsets[from], offsets[to]);
        }
        return length;
    }

    @Override
    long heapBytes() {
        return (Integer.BYTES + 1L) * offsets.length
                + Arrays.stream(children).mapToLong(BatchColumn::heapBytes).sum();
    }

    @Override
    BatchColumn grown(int rows, int capacity) {
        NestedColumn larger = new NestedColumn(type, Arrays.copyOf(offsets, capacity + 1), children);
        System.arraycopy(nulls, 0, larger.nulls, 0, rows);
        return larger;
    }

    @Override
    void writeValues(ByteBuffer out, int rows) {
        next(out, Integer.BYTES * rows).asIntBuffer().put(offsets, 1, rows);
        for (BatchColumn child : children) {
            child.write(out, offsets[rows]);
        }
    }

    @Override
    void readValues(ByteBuffer in, int rows) {
        next(in, Integer.BYTES * rows).asIntBuffer().get(offsets, 1, rows);
        for (int i = 0; i < children.length; i++) {
            children[i] = of(children[i].type, offsets[rows]);
            children[i].read(in, offsets[rows]);
        }
    }
}
