package io.fedcat.stores;

import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import java.util.Optional;

/**
 * Tells when a table's log needs its publisher. It has no thread, connection or request of its own, so a process can keep one for each of
 * a hundred thousand tables. It decides nothing: a wake that is late, lost or needless costs only time. Any thread may use it.
 */
public interface LogWatch extends AutoCloseable {
    enum News {
        /** The log's ends differ from the published ones. It is told again at every look for as long as they do. */
        GROWN,

        /**
         * Something else needs a check of the log: it is gone, replaced, shorter or out of reach, or has other lanes, leaders or settings. It
         * is told again, though less often, for as long as the log cannot be seen as it was published.
         */
        CHANGED
    }

    /** It is called on a thread that serves many logs, so it must not block. */
    interface Listener {
        void on(News news);
    }

    /** What a watch has for a publisher. Any other than these two is for {@link LogStore#tailOf}. */
    interface Finding {
        /** The log is as it was published. */
        Finding NOTHING = new Finding() {};

        /** The publisher must ask the log itself. */
        Finding UNKNOWN = new Finding() {};
    }

    /** Notes the bounds that the table has at a version, unless it knows later ones. Without that, wakes go on. */
    void published(LaneBounds bounds, long version);

    /**
     * Hands over what it has found since the publisher's last round. It finds nothing more until {@link #endRound}, or for a second.
     *
     * @param wantsRecords whether it should fetch new records from now on. A busy publisher fetches for itself.
     */
    default Finding beginRound(boolean wantsRecords) {
        return Finding.UNKNOWN;
    }

    default void endRound() {}

    /** The log's ends at the last look. It is empty before the first, and while the log cannot be seen. */
    Optional<LaneVector> ends();

    @Override
    void close();
}
