package io.fedcat.model.schema;

import com.fasterxml.jackson.annotation.JsonValue;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Makes a table keyed: each cut shows at most one row for each value of its key columns. A later record replaces or deletes its key's row,
 * unless its order shows that it is older.
 *
 * @param orderBy the ids of the columns that tell a record's order, the most significant first. A record with a null in any has none.
 * @param rememberDeletes how many of the latest deletes a replay of older records cannot undo
 */
public record Upsert(List<Integer> orderBy, Format format, int rememberDeletes) {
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

    public Upsert {
        orderBy = List.copyOf(orderBy);
    }

    public void write(ByteWriter out) {
        out.number(orderBy.size());
        orderBy.forEach(out::number);
        out.flag(format == Format.DEBEZIUM).number(rememberDeletes);
    }

    public static Upsert read(ByteReader in) {
        List<Integer> orderBy = new ArrayList<>();
        for (int left = in.upTo(MOST_ORDER_COLUMNS); left > 0; left--) {
            orderBy.add(in.upTo(Integer.MAX_VALUE));
        }
        return new Upsert(orderBy, in.flag() ? Format.DEBEZIUM : Format.PLAIN, in.upTo(MOST_REMEMBERED_DELETES));
    }
}
