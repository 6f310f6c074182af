package io.fedcat.data.error;

/** A record that is not yet published has a number which its {@code float} column would round. */
public final class RoundedException extends MisfitException {
    public RoundedException(String source, int lane, long position, String column, Number number) {
        super(
                source,
                lane,
                position,
                "does not fit the schema",
                "in column '%s', expected a number that a float holds exactly; found %s, which it would round. "
                                .formatted(column, number)
                        + NarrowColumnException.STEP);
    }
}
