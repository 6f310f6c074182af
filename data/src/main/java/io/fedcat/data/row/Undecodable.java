package io.fedcat.data.row;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.StoreException;
import java.util.function.Supplier;

/** Decides whether a log's reader goes on after a record that it could not decode. Any number of threads may ask. */
public interface Undecodable {
    Undecodable STOP = (lane, position, why, raw) -> false;

    /** For a reader that has no use for the records that do not fit. */
    Undecodable PASS_OVER_MISFITS = (lane, position, why, raw) -> why instanceof MisfitException;

    /** @param raw copies the record, and is valid only during this call */
    boolean passesOver(int lane, long position, StoreException why, Supplier<RawRecord> raw);

    /** Whether a record fails if a {@code float} column would round a number of its writer's schema. */
    default boolean refusesRounding() {
        return false;
    }

    /** Is shown each record's place before it is decoded. If it throws a misfit, that counts as the record's. */
    default void admit(int lane, long position) {}
}
