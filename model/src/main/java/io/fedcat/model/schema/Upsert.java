package io.fedcat.model.schema;

import com.fasterxml.jackson.annotation.JsonValue;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Omittable;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Makes a table keyed: each cut shows at most one row for each value of its key columns. A later record replaces or deletes its key's row,
 * unless its order shows that it is older.
 *
 * @param orderBy the ids of the columns that tell a record's order, the most significant first. A record with a null in any has none.
 * @param rememberDeletes how many of the latest deletes a replay of older records cannot undo
 * @param nulls absent if the definition does not say
 */
public record Upsert(
        List<Integer> orderBy,
        Format format,
        int rememberDeletes,
        @Omittable @Nullable Nulls nulls) {
    public static final int MOST_ORDER_COLUMNS = 4;
    public static final int MOST_REMEMBERED_DELETES = 20_000_000;

    /** How a log's records say that a key is deleted. */
    public enum Format {
        /** By a tombstone. */
        PLAIN,
        /** By the {@code op} of Debezium's envelope. */
        DEBEZIUM;

        /** Where a column lies in a record, unless a mapping says otherwise. */
        public String pathOf(String name) {
            return this == DEBEZIUM ? "after." + name : name;
        }

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Why no value in Debezium's records is a default that its converter wrote for a null. Its encoding holds their ordinals. */
    public enum Nulls {
        /** The converter is set to keep nulls. */
        KEPT,
        /** No column of the source that can be null has a default. */
        NO_DEFAULTS;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** In the encoding, the formats' numbers are followed by Debezium's with each of the {@link Nulls}. */
    private static final int WITH_NULLS = 2;

    public Upsert {
        orderBy = List.copyOf(orderBy);
    }

    public Upsert(List<Integer> orderBy, Format format, int rememberDeletes) {
        this(orderBy, format, rememberDeletes, null);
    }

    public void write(ByteWriter out) {
        out.number(orderBy.size());
        orderBy.forEach(out::number);
        int kind =
                nulls != null ? WITH_NULLS + List.of(Nulls.values()).indexOf(nulls) : format == Format.DEBEZIUM ? 1 : 0;
        out.number(kind).number(rememberDeletes);
    }

    public static Upsert read(ByteReader in) {
        List<Integer> orderBy = new ArrayList<>();
        for (int left = in.upTo(MOST_ORDER_COLUMNS); left > 0; left--) {
            orderBy.add(in.upTo(Integer.MAX_VALUE));
        }
        int kind = in.upTo(WITH_NULLS + Nulls.values().length - 1);
        return new Upsert(
                orderBy,
                kind == 0 ? Format.PLAIN : Format.DEBEZIUM,
                in.upTo(MOST_REMEMBERED_DELETES),
                kind < WITH_NULLS ? null : Nulls.values()[kind - WITH_NULLS]);
    }
}
