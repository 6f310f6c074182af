package io.fedcat.engines.rest;

import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.TableName;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap of the requests that are under way, until their replies have left this process. Each credential has a share, so that
 * one which loads wide tables by the hundred, or reads no reply, is refused while the others are served. A reserve is left for the tables
 * that hold little, so that the callers of one whose store hangs do not shut the others out.
 */
final class RequestMemory {
    private final long maxBytes;
    private final long maxBytesOfACredential;
    private final Map<String, Long> byCredential = new HashMap<>();
    private final Map<TableName, Long> byTable = new HashMap<>();
    private long bytes;

    RequestMemory(long heapBytes) {
        this.maxBytes = heapBytes / 3;
        this.maxBytesOfACredential = heapBytes / 12;
    }

    /** What one request holds. */
    final class Account implements AutoCloseable {
        private final String credential;
        private @Nullable TableName table;
        private long held;
        private boolean closed;

        private Account(String credential) {
            this.credential = credential;
        }

        /** As {@link #raiseTo(long)}, for a request that holds nothing yet, and is about to wait for a table. */
        void raiseTo(long wanted, TableName awaited) {
            synchronized (RequestMemory.this) {
                table = held == 0 ? awaited : table;
                raiseTo(wanted);
            }
        }

        /**
         * Raises it to at least this much. The last request that is admitted may exceed a share, so that no table is too large to load.
         *
         * @throws io.fedcat.model.error.CatalogException if the request holds nothing yet, and there is no room for it
         */
        void raiseTo(long wanted) {
            synchronized (RequestMemory.this) {
                if (closed || wanted <= held) {
                    return;
                }
                if (held == 0 && !hasRoom()) {
                    throw ErrorCode.UNAVAILABLE.exception(
                            "expected memory for this request; found the front busy with others, or with replies that nobody has read."
                                    + " Try again, or give the front a larger heap");
                }
                add(credential, table, wanted - held);
                held = wanted;
            }
        }

        private boolean hasRoom() {
            long reserve = table != null && byTable.getOrDefault(table, 0L) < maxBytesOfACredential / 8
                    ? maxBytesOfACredential / 4
                    : 0;
            return bytes < maxBytes + reserve
                    && byCredential.getOrDefault(credential, 0L) < maxBytesOfACredential + reserve;
        }

        @Override
        public void close() {
            synchronized (RequestMemory.this) {
                if (!closed) {
                    closed = true;
                    add(credential, table, -held);
                }
            }
        }
    }

    Account open(String credential) {
        return new Account(credential);
    }

    private void add(String credential, @Nullable TableName table, long more) {
        bytes += more;
        if (table != null && byTable.merge(table, more, Long::sum) == 0) {
            byTable.remove(table);
        }
        if (byCredential.merge(credential, more, Long::sum) == 0) {
            byCredential.remove(credential);
        }
    }
}
