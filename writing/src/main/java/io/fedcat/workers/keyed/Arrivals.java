package io.fedcat.workers.keyed;

import io.fedcat.data.row.Key;
import io.fedcat.data.row.Version;
import io.fedcat.model.schema.Schema;
import io.fedcat.stores.core.key.KeyMap;
import org.jspecify.annotations.Nullable;

/**
 * A key's records lie in several lanes once its topic has gained partitions, or an ingest has written one. A round goes lane by lane, so
 * where no order decides between two of those, their timestamps tell which is the later.
 */
final class Arrivals {
    private final KeyMap lastWinners;
    private final LaneValues<Long> sentAtMs;

    Arrivals(Schema schema, String log) {
        this.lastWinners = new KeyMap(schema.orderColumns().size());
        this.sentAtMs = new LaneValues<>(log);
    }

    /** @param timestampMs negative if it has none */
    void won(Key key, Version record, long timestampMs) {
        if (timestampMs >= 0) {
            lastWinners.put(key, record);
            sentAtMs.put(record.origin(), timestampMs);
        }
    }

    /** The record of another lane that has changed the key in this round, if it was sent after this one. */
    @Nullable
    Version overtaking(Key key, int lane, long timestampMs) {
        Version last = timestampMs < 0 ? null : lastWinners.get(key);
        return last != null && last.origin().lane() != lane && sentAtMs.isAbove(last.origin(), timestampMs)
                ? last
                : null;
    }
}
