package io.fedcat.stores;

import io.fedcat.model.table.LaneVector;
import java.util.List;

/**
 * A partitioned append log. Producers need no claim: a record belongs to a table once a publish covers its position.
 *
 * <p>Several tables may read one log. From a table's first {@link #append} or {@link #ends}, the log keeps every record
 * until that table's collector, too, has let it go.
 */
public interface LogStore extends LaneStore {
    /**
     * Appends records to a lane, in order and durably. It costs a sync, so pass many at once. If it throws, they may
     * have been appended or not.
     *
     * @param records see {@link io.fedcat.stores.row.JsonRecords}
     * @return the position after the last of them
     */
    long append(int lane, List<byte[]> records);

    /**
     * For each of the first {@code lanes} lanes, the position below which its records are durable and will never change,
     * and so may be published.
     */
    LaneVector ends(int lanes);

    /** Found by {@link java.util.ServiceLoader}. */
    interface Provider extends StoreProvider<LogStore> {}
}
