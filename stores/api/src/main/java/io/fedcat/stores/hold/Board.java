package io.fedcat.stores.hold;

import java.util.Collection;
import java.util.Map;

/**
 * A few small notes that are kept beside a log, for all who use it. A note never changes, and no name is used twice, so
 * a process that wakes up late cannot overwrite a newer one. Failures are {@link io.fedcat.data.error.StoreException}s.
 */
public interface Board {
    /** Begins the names of the copies that ingests post of their notes. They hold no record back. */
    String INGEST_PREFIX = "ingest-";

    /** This and the next begin the names of notes that an earlier release left. They hold none back either, so new kinds of notes begin so too. */
    String MAPPING_PREFIX = "mapping-";

    String PLACES_PREFIX = "places-";

    /** Begins the names of {@code Notices}. The release that has none passes over a note only if it knows how its name begins. */
    String NOTICE_PREFIX = "places-notice-";

    /** The notes by name, as they all were at one moment during this call. They are durable. */
    Map<String, byte[]> read();

    /** Adds a note, durably. */
    void post(String name, byte[] note);

    /** Takes down those of these notes that are still there. */
    void remove(Collection<String> names);

    /** A positive number that a copy of the board does not have, or 0 if there is none. */
    default long place() {
        return 0;
    }

    /** Whether only a copy has another {@link #place}. If so, a permit does not count in one. */
    default boolean isPlaceLasting() {
        return false;
    }
}
