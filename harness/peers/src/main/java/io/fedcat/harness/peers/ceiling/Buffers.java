package io.fedcat.harness.peers.ceiling;

import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.CutPart;
import io.fedcat.model.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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

    /** As many as fedcat keeps to make deltas from. */
    private static final int MOST_EARLIER = 32;

    private final List<Table> newestFirst = new ArrayList<>();
    private final Map<Long, byte[]> replies = new ConcurrentHashMap<>();

    Buffers(Table table, @Nullable Buffers before) {
        newestFirst.add(table);
        if (before != null) {
            before.newestFirst.stream().limit(MOST_EARLIER).forEach(newestFirst::add);
        }
    }

    Table table() {
        return newestFirst.get(0);
    }

    byte[] forHolderOf(long changedAt) {
        byte[] reply = replies.get(changedAt);
        return reply != null ? reply : replies.computeIfAbsent(changedAt, this::encode);
    }

    private byte[] encode(long held) {
        Table table = table();
        for (Table base : newestFirst) {
            if (base.changedAt() == held) {
                return (held == table.changedAt() ? CutPart.UNCHANGED : CutPart.DELTA).encode(base, table);
            }
        }
        return (held >= table.schema().id() && held < table.changedAt() ? CutPart.BOUNDS : CutPart.WHOLE)
                .encode(table, table);
    }
}
