package io.fedcat.harness.peers.ceiling;

import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.delta.Lineage;
import io.fedcat.model.table.Table;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One version of a table, as the reply to a client that holds any other. Each reply is made once. */
final class Buffers {
    /** The client refuses a version that goes back, and these nodes share none. So all cuts claim this one. */
    private static final long VERSION = 1 << 20;

    private static final long PINNED_FOR_MS = Duration.ofMinutes(10).toMillis();
    static final byte[] HEAD =
            new ByteWriter().number(VERSION).number(PINNED_FOR_MS).toArray();

    private final Lineage lineage;
    private final Map<Long, byte[]> replies = new ConcurrentHashMap<>();

    Buffers(Table table, @Nullable Buffers before) {
        lineage = before == null ? Lineage.of(table) : before.lineage.then(table);
    }

    Table table() {
        return lineage.table();
    }

    byte[] forHolderOf(long changedAt) {
        Lineage.Choice choice = lineage.forHolderOf(changedAt);
        byte[] reply = replies.get(choice.key());
        return reply != null ? reply : replies.computeIfAbsent(choice.key(), unused -> choice.encode(new ByteWriter()));
    }
}
