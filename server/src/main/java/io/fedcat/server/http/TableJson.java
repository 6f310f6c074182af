package io.fedcat.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.model.codec.CheckedBytes;
import io.fedcat.model.codec.Json;
import io.fedcat.model.table.Table;
import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The JSON of one version of a table, plain and compressed. Each form is encoded when it is first needed. Any thread may
 * use it, and none waits for another: two that need a form at the same moment both encode it.
 */
final class TableJson {
    /** About how much larger the two forms together are than the table in memory. */
    static final int BYTES_PER_TABLE_BYTE = 6;

    /** Compressing takes about this many times as long as encoding. */
    private static final int COST_OF_COMPRESSING = 3;

    /** A request that claims the compressing may never do it, as when its client leaves. */
    private static final long CLAIM_NANOS = MILLISECONDS.toNanos(100);

    private final Table table;
    private final long tableBytes;
    private volatile @Nullable CheckedBytes plain;
    private volatile @Nullable CheckedBytes compressed;
    private volatile long claimedAtNanos = System.nanoTime() - CLAIM_NANOS;

    private TableJson(Table table, long tableBytes) {
        this.table = table;
        this.tableBytes = tableBytes;
    }

    byte[] plain() {
        CheckedBytes form = plain;
        if (form == null) {
            form = new CheckedBytes(Json.write(table));
            plain = form;
        }
        return form.get();
    }

    /** The JSON after its opening brace, for a {@link GzipSplicer}. */
    byte[] compressed() {
        CheckedBytes form = compressed;
        if (form == null) {
            form = new CheckedBytes(GzipSplicer.compress(plain(), 1));
            compressed = form;
        }
        return form.get();
    }

    /** For a cut that waits with this version of the table. It keeps no encoding alive that the caches have let go. */
    Supplier<TableJson> weakly(Table sameVersion) {
        WeakReference<TableJson> weak = new WeakReference<>(this);
        long bytes = tableBytes;
        return () -> {
            TableJson alive = weak.get();
            return alive == null ? new TableJson(sameVersion, bytes) : alive;
        };
    }

    /** Whether an earlier request has asked for this version. Only then is compressing it likely to pay. */
    boolean isShared() {
        return plain != null;
    }

    /** Whether the compressed form is ready, or the caller is the one to make it. Other callers use the plain form meanwhile. */
    boolean claimCompressed() {
        if (compressed != null) {
            return true;
        }
        long now = System.nanoTime();
        if (now - claimedAtNanos < CLAIM_NANOS) {
            return false;
        }
        claimedAtNanos = now;
        return true;
    }

    /** The work that is left before that form is ready, as the bytes of a table that takes as long to encode. */
    long workLeft(boolean gzip) {
        return tableBytes * ((plain == null ? 1 : 0) + (gzip && compressed == null ? COST_OF_COMPRESSING : 0));
    }

    /** Lets a node's event loops find each other's JSON, so that a version is encoded once and not once on each. It keeps none alive. */
    static final class Index {
        private final AtomicReferenceArray<WeakReference<TableJson>> slots = new AtomicReferenceArray<>(251);

        TableJson of(Table table, long tableBytes) {
            int slot = Math.floorMod(table.id(), slots.length());
            WeakReference<TableJson> last = slots.get(slot);
            TableJson known = last == null ? null : last.get();
            if (known != null && known.table.id() == table.id() && known.table.changedAt() == table.changedAt()) {
                return known;
            }
            TableJson json = new TableJson(table, tableBytes);
            slots.set(slot, new WeakReference<>(json));
            return json;
        }
    }
}
