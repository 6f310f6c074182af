package io.fedcat.data.row;

import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the schema that one of Debezium's envelopes was written under says of a keyed table's columns. It is immutable. */
public final class StatedFields {
    /** Debezium leaves it null outside a snapshot. So only a converter that writes defaults for nulls gives it its default. */
    static final String SNAPSHOT = "source.snapshot";

    /** Each takes a path in the envelope. */
    public interface Written {
        /** Whether the schema has that field, and it is no array. */
        boolean isScalar(String path);

        /** Whether the field may be null, and has another default. */
        boolean hasDefault(String path);

        /** Whether the schema has that field, and gives it no default but null. */
        boolean lacksADefault(String path);
    }

    /** One record under that schema. Each takes a path in the envelope. */
    public interface Sent {
        boolean holdsItsDefault(String path);

        /** It is null for a null, and for a field that the record lacks. */
        @Nullable
        Object valueAt(String path);
    }

    private final byte[] scalars;
    private final byte[] withoutDefaults;
    private final Map<Integer, String> withDefaults = new TreeMap<>();

    /** @param paths by the columns' places */
    StatedFields(Map<Integer, String> paths, Written schema) {
        BitSet places = new BitSet();
        BitSet lacking = new BitSet();
        paths.forEach((place, path) -> {
            places.set(place, schema.isScalar(path));
            lacking.set(place, schema.lacksADefault(path));
            if (schema.hasDefault(path) && schema.hasDefault(SNAPSHOT)) {
                withDefaults.put(place, path);
            }
        });
        this.scalars = places.toByteArray();
        this.withoutDefaults = lacking.toByteArray();
    }

    /** The places of the columns that are no arrays, as the bytes of a {@link BitSet}. They must not be changed. */
    byte[] scalars() {
        return scalars;
    }

    /** Likewise, those that are known to have no default. */
    byte[] withoutDefaults() {
        return withoutDefaults;
    }

    /** The places of the columns whose value in a record may stand for a null. */
    IntStream perhapsNull(Sent record) {
        return withDefaults.entrySet().stream()
                .filter(column -> record.holdsItsDefault(column.getValue()))
                .mapToInt(Map.Entry::getKey);
    }

    /** Whether a record has a null where its converter could have written a default. */
    boolean keptANull(Sent record) {
        return withDefaults.values().stream().anyMatch(path -> record.valueAt(path) == null);
    }

    boolean hasDefaults() {
        return !withDefaults.isEmpty();
    }
}
