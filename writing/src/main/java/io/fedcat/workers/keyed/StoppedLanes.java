package io.fedcat.workers.keyed;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.error.RecordFailure;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.ChangeRecords;
import io.fedcat.data.row.Key;
import io.fedcat.data.row.KeyReader;
import io.fedcat.data.row.Order;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.RawRecord;
import io.fedcat.data.row.Undecodable;
import io.fedcat.data.row.Values;
import io.fedcat.data.row.Version;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.key.KeyMap;
import io.fedcat.stores.key.KeyMemory;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Knows the keys that wait in a keyed table's stopped lanes. Where no order decides, a record that overtook an older one of its key
 * would be replaced by that one later. So its lane waits too. One thread at a time may use it.
 */
public final class StoppedLanes implements AutoCloseable {
    /** The unpublished records of one lane, as far as they have been read. */
    private static final class Backlog {
        final KeyMemory.Share memory = KeyMemory.OF_PUBLISHERS.reserve(0);
        final List<Long> readUnder;

        /** The first timestamp of each key, as an order. */
        final KeyMap sentAt = new KeyMap(1, memory, origin -> false);

        /** Likewise by the record's own key, for those whose key columns cannot be read. */
        final KeyMap unreadSentAt = new KeyMap(1, memory, origin -> false);

        /** The highest order of each key, or none if one of its records has none. */
        final KeyMap orders;

        long end;

        /** Where its last damage ends, or 0. */
        long unreadBelow;

        Backlog(List<Long> readUnder, int orderColumns, long start) {
            this.readUnder = readUnder;
            this.orders = new KeyMap(orderColumns, memory, origin -> false);
            this.end = start;
        }
    }

    private final Stores stores;
    private final Map<Integer, Backlog> backlogs = new TreeMap<>();

    public StoppedLanes(Stores stores) {
        this.stores = stores;
    }

    /** Reads what these lanes have gained, and forgets all others. */
    public void follow(Table table, Source log, Set<Integer> stopped) {
        for (int lane : List.copyOf(backlogs.keySet())) {
            if (!stopped.contains(lane)
                    || !requireNonNull(backlogs.get(lane)).readUnder.equals(stateOf(table, log, lane))) {
                requireNonNull(backlogs.remove(lane)).memory.close();
            }
        }
        if (stopped.isEmpty() || ChangeRecords.ofKeys(table, log).isByLsn()) {
            return;
        }
        LaneVector ends = stores.log(table, log).ends(log.lanes().count());
        for (int lane : stopped) {
            Backlog backlog = backlogs.computeIfAbsent(
                    lane,
                    unseen -> new Backlog(
                            stateOf(table, log, lane),
                            table.schema().orderColumns().size(),
                            log.lanes().end().get(lane)));
            ToLongFunction<LaneRange> reading = range -> readUpToFailure(table, log, range, backlog);
            while (ends.get(lane) > backlog.end) {
                LaneRange rest = LaneRange.of(lane, backlog.end, ends.get(lane));
                LaneRange damaged = rest.onFrom(reading.applyAsLong(rest));
                backlog.end = endOfDamage(damaged, reading);
                if (damaged.length() > 0) {
                    backlog.unreadBelow = backlog.end;
                }
            }
        }
    }

    /** For each lane with damaged records, whose keys are unknown, where those end. */
    public Map<Integer, Long> unreadBelow() {
        return backlogs.entrySet().stream()
                .filter(lane -> lane.getValue().unreadBelow > 0)
                .collect(Collectors.toMap(Map.Entry::getKey, lane -> lane.getValue().unreadBelow));
    }

    /** @throws LaneStop if one of the round's records must wait */
    public void requireNoneOvertaken(ChangeRound round) {
        if (backlogs.isEmpty()) {
            return;
        }
        ChangeRecords format = round.format();
        KeyReader keys =
                new KeyReader(round.table().schema(), round.table().schema().columns());
        Map<Origin, Long> unordered = new HashMap<>();
        boolean hasUnread = backlogs.values().stream().anyMatch(backlog -> backlog.unreadSentAt.size() > 0);
        round.forEachBatch(records -> forEach(format, keys, records, (key, record, sentAtMs) -> {
            backlogs.forEach((lane, backlog) -> {
                Version highest = backlog.orders.get(key);
                boolean outranksAll = highest != null
                        && highest.order().isKnown()
                        && record.order().isAbove(highest.order());
                if (!outranksAll && isOlder(backlog.sentAt.get(key), sentAtMs)) {
                    throw overtaking(record.origin(), lane);
                }
            });
            if (hasUnread && !record.order().isKnown()) {
                unordered.put(record.origin(), sentAtMs);
            }
        }));
        round.readThose(unordered.keySet(), ChangeRecords.ofRecordKeys(round.table(), round.log()), (batch, row) -> {
            if (batch.column(0).get(row) instanceof ByteBuffer bytes) {
                backlogs.forEach((lane, backlog) -> {
                    if (isOlder(
                            backlog.unreadSentAt.get(keyOf(Values.bytes(bytes))),
                            requireNonNull(unordered.get(batch.origin(row))))) {
                        throw overtaking(batch.origin(row), lane);
                    }
                });
            }
        });
    }

    @Override
    public void close() {
        backlogs.values().forEach(backlog -> backlog.memory.close());
        backlogs.clear();
    }

    private static LaneStop overtaking(Origin record, int stopped) {
        return new LaneStop(record, "has an older one of its key in lane %s, which is stopped".formatted(stopped));
    }

    /** Searches a range that begins with damage, since a frame or batch of many records fails as a whole. */
    private static long endOfDamage(LaneRange range, ToLongFunction<LaneRange> reading) {
        long damaged = range.from();
        long sound = range.to();
        while (damaged + 1 < sound) {
            long probe = damaged + Math.min(damaged - range.from() + 1, (sound - damaged) / 2);
            if (reading.applyAsLong(range.onFrom(probe).upTo(probe + 1)) > probe) {
                sound = probe;
            } else {
                damaged = probe;
            }
        }
        return sound;
    }

    /** @return the first position that the log cannot give, or else the range's end */
    private long readUpToFailure(Table table, Source log, LaneRange range, Backlog backlog) {
        try {
            read(table, log, range, backlog);
            return range.to();
        } catch (StoreException e) {
            if (!(e instanceof RecordFailure at)) {
                throw e;
            }
            return Math.min(Math.max(at.position(), range.from()), range.to());
        }
    }

    private void read(Table table, Source log, LaneRange range, Backlog backlog) {
        ChangeRecords format = ChangeRecords.ofKeys(table, log);
        KeyReader keys = new KeyReader(table.schema(), KeyReader.columnsOf(table.schema()));
        Undecodable noting = (lane, position, why, raw) -> {
            RawRecord record = raw.get();
            byte[] key = record.key();
            if (key != null && record.timestampMs() >= 0) {
                noteTime(
                        backlog.unreadSentAt, keyOf(key), new Origin(log.name(), lane, position), record.timestampMs());
            }
            return true;
        };
        ChangeRound.drain(
                stores.log(table, log).batches(range, format.decoded().asking(noting)),
                records -> forEach(format, keys, records, (key, record, sentAtMs) -> {
                    noteTime(backlog.sentAt, key, record.origin(), sentAtMs);
                    if (!table.schema().orderColumns().isEmpty()) {
                        backlog.orders.merge(
                                key,
                                record,
                                (one, other) -> !one.order().isKnown()
                                                || (other.order().isKnown()
                                                        && one.order().isAbove(other.order()))
                                        ? one
                                        : other);
                    }
                }));
    }

    private interface Timed {
        void accept(Key key, Version record, long sentAtMs);
    }

    private static void forEach(ChangeRecords format, KeyReader keys, Batch records, Timed action) {
        Batch batch = format.normalized(records);
        for (int row = 0; row < batch.size(); row++) {
            if (format.op(records, row).hasKey() && format.sentAtMs(records, row) >= 0) {
                action.accept(keys.key(batch, row), keys.version(batch, row), format.sentAtMs(records, row));
            }
        }
    }

    private static void noteTime(KeyMap times, Key key, Origin record, long sentAtMs) {
        times.merge(
                key,
                new Version(record, Order.of(sentAtMs)),
                BinaryOperator.minBy(Comparator.comparing(Version::order)));
    }

    private static boolean isOlder(@Nullable Version waiting, long sentAtMs) {
        return waiting != null && !waiting.order().isAbove(Order.of(sentAtMs));
    }

    private static Key keyOf(byte[] ofARecord) {
        ByteBuffer hash = ByteBuffer.wrap(KeyReader.sha256().digest(ofARecord));
        return new Key(hash.getLong(), hash.getLong());
    }

    private static List<Long> stateOf(Table table, Source log, int lane) {
        return List.of(
                table.schema().id(), table.restoredAt(), log.lanes().end().get(lane));
    }
}
