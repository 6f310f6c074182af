package io.fedcat.data.error;

/** A record is sound under its writer's schema, but that has a type which a column cannot take. So it is no bad record, and it waits for the column. */
public final class NarrowColumnException extends MisfitException {
    static final String STEP =
            "Its writer's schema allows that, so it is not set aside. Widen the column, or remap it to an unused key and map a new column to its field";

    public NarrowColumnException(String source, int lane, long position, String reason) {
        super(source, lane, position, "does not fit the schema", reason + ". " + STEP);
    }
}
