package io.fedcat.stores.cached;

import io.fedcat.data.row.BatchReader;
import io.fedcat.model.change.LaneRange;
import java.util.List;

/** A cached file that a hand-off means to take. Unless a {@link Voucher} bears its index out, the same rows are read from their store. */
public interface MovingFile {
    CachedFile file();

    List<LaneRange> ranges();

    boolean isOfRowStore();

    /** Whether a file with this voucher has exactly the rows that the cut shows in the ranges. */
    boolean accepts(Voucher voucher);

    BatchReader readFromStore();

    boolean wasReadFromStore();
}
