package io.fedcat.stores.bad;

import io.fedcat.stores.error.StoreException;
import java.util.function.Supplier;

/** Decides whether a log's reader goes on after a record that it could not decode. Any number of threads may ask. */
public interface Undecodable {
    Undecodable STOP = (lane, position, why, raw) -> false;

    /** @param raw copies the record, and is valid only during this call */
    boolean passesOver(int lane, long position, StoreException why, Supplier<RawRecord> raw);
}
