package io.fedcat.stores.core.cache;

import io.fedcat.model.change.LaneRange;
import io.fedcat.stores.cached.CacheDirectory;
import java.util.Map;

/**
 * What a process has learned of a signed file.
 *
 * @param outdated see {@link VouchedRows#chunkOf}. Any thread may change it.
 */
record OpenedFile(CacheDirectory.Signed signed, Map<LaneRange, VouchedRows.Outdated> outdated) {
    int heapBytes() {
        return signed.voucher().heapBytes() + 200 * signed.file().metrics().size();
    }
}
