package io.fedcat.engines.rest;

import io.fedcat.model.error.ErrorCode;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the heap of the requests that are under way, until their replies have left this process. Each credential has a share, so that
 * one which loads wide tables by the hundred, or reads no reply, is refused while the others are served.
 */
final class RequestMemory {
    private final long maxBytes;
    private final long maxBytesOfACredential;
    private final Map<String, Long> byCredential = new HashMap<>();
    private long bytes;

    RequestMemory(long heapBytes) {
        this.maxBytes = heapBytes / 3;
        this.maxBytesOfACredential = heapBytes / 12;
    }

    /** What one request holds. */
    final class Account implements AutoCloseable {
        private final String credential;
        private long held;
        private boolean closed;

        private Account(String credential) {
            this.credential = credential;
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
                if (held == 0
                        && (bytes >= maxBytes || byCredential.getOrDefault(credential, 0L) >= maxBytesOfACredential)) {
                    throw ErrorCode.UNAVAILABLE.exception(
                            "expected memory for this request; found the front busy with others, or with replies that nobody has read."
                                    + " Try again, or give the front a larger heap");
                }
                add(credential, wanted - held);
                held = wanted;
            }
        }

        @Override
        public void close() {
            synchronized (RequestMemory.this) {
                if (!closed) {
                    closed = true;
                    add(credential, -held);
                }
            }
        }
    }

    Account open(String credential) {
        return new Account(credential);
    }

    private void add(String credential, long more) {
        bytes += more;
        if (byCredential.merge(credential, more, Long::sum) == 0) {
            byCredential.remove(credential);
        }
    }
}
