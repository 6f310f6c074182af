package io.fedcat.model.table;

import io.fedcat.model.codec.Omittable;
import io.fedcat.model.codec.Packing;
import org.jspecify.annotations.Nullable;

/**
 * Where one source keeps one column. A source's fields, one for each column in the schema's order, are its mapping.
 *
 * @param column the column's id
 * @param name the store's own name for it: a key in a log's records, a row store's SQL column, or a file store's
 *     Iceberg field id in decimal
 * @param since the id of the schema that last set this field
 * @param exposed whether setting it may have changed what rows already in the source read as. A remap does, and so
 *     does attaching the source; adding a column does not.
 * @param floatBelow empty, except in a log whose column was widened from float to double. There it is each lane's
 *     {@code end} at that moment. Queries have seen the records below it as floats, and movers may have copied them as
 *     floats, so readers go on rounding them. It is removed by an alter once those records have left the log.
 * @param keptFrom absent unless the field was last set by a widening, or by attaching its log again. Neither chooses a name, so
 *     this tells when and how the name was chosen.
 * @param start absent unless Debezium has sent another column in this field. A change from before it reads as null there.
 */
public record Field(
        int column,
        String name,
        long since,
        boolean exposed,
        @Omittable LaneVector floatBelow,
        @Omittable @Nullable Choice keptFrom,
        @Omittable @Nullable SourcePosition start) {
    public static final Packing<Field> PACKING = new FieldPacking();

    /** The {@code since} and {@code exposed} that a field had when it got its name. */
    public record Choice(long since, boolean exposed) {}

    /** A field whose records are all read as their column's type. */
    public Field(int column, String name, long since, boolean exposed) {
        this(column, name, since, exposed, LaneVector.EMPTY, null, null);
    }

    public Choice choice() {
        return keptFrom == null ? new Choice(since, exposed) : keptFrom;
    }

    /** The field as a later schema sets it, with no new choice of its name. */
    public Field keptIn(long schemaId) {
        return new Field(column, name, schemaId, true, floatBelow, choice(), start);
    }

    public Field withFloatBelow(LaneVector mark) {
        return new Field(column, name, since, exposed, mark, keptFrom, start);
    }

    public Field startingAt(@Nullable SourcePosition first) {
        return new Field(column, name, since, exposed, floatBelow, keptFrom, first);
    }

    /** Whether the record at a position of a log was published while the column was a float. */
    public boolean wasFloatAt(int lane, long position) {
        return lane < floatBelow.size() && position < floatBelow.get(lane);
    }
}
