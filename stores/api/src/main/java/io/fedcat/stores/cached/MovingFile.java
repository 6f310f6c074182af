package io.fedcat.stores.cached;

import io.fedcat.data.row.BatchReader;
import io.fedcat.model.change.LaneRange;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A cached file that a hand-off means to take. Unless a {@link Voucher} bears its index out, the same rows are read from their store. */
public interface MovingFile {
    CachedFile file();

    List<LaneRange> ranges();

    boolean isOfRowStore();

    /** Whether a file with this voucher has exactly the rows that the cut shows in the ranges. */
    boolean accepts(Voucher voucher);

    BatchReader readFromStore();

    boolean wasReadFromStore();

    /** Once it has been read, the fields of its records that no column reads. It is empty if nobody has looked. */
    Optional<Set<String>> unreadFields();
}
