package io.fedcat.harness.torture.workload.rows;

import io.fedcat.harness.torture.history.Cargo;
import io.fedcat.harness.torture.history.Event.Sent;
import io.fedcat.harness.torture.history.Recorder;
import io.fedcat.harness.torture.workload.Dice;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.model.codec.Json;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Stores;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** The only writer of an edited table's log. A keyed table gets skewed upserts, deletes and replays, in any lane. Another gets each id once. */
public final class ChangeProducer {
    static final int KEYS = 600;

    private static final int MAX_RECORDS = 12;

    private final Recorder recorder;
    private final Table table;
    private final LogStore log;
    private final long[] ends;
    private final List<Sent.Entry> stream = new ArrayList<>();

    public ChangeProducer(Recorder recorder, Stores stores, Table table) {
        this.recorder = recorder;
        this.table = table;
        this.log = stores.log(table, table.source(Tables.LOG));
        this.ends = new long[table.source(Tables.LOG).lanes().count()];
    }

    public void append(Random random) {
        // As a connector does after a crash. Many of those records tie with a statement.
        boolean restarts = table.keyed() && stream.size() >= KEYS && Dice.oneIn(40, random);
        int count = restarts ? KEYS : 1 + random.nextInt(MAX_RECORDS);
        int back = restarts ? KEYS : table.keyed() && Dice.oneIn(2, random) ? random.nextInt(1 + stream.size()) : 0;
        int first = stream.size() - back;
        while (stream.size() < first + count) {
            long id = table.keyed() ? random.nextInt(1 + random.nextInt(KEYS)) : stream.size();
            boolean deletes = table.keyed() && Dice.oneIn(5, random);
            stream.add(new Sent.Entry(id, stream.size(), deletes ? null : Long.valueOf(random.nextInt())));
        }
        List<Sent.Entry> entries = List.copyOf(stream.subList(first, first + count));
        int lane = random.nextInt(ends.length);
        recorder.record(new Sent(table.name(), lane, ends[lane], entries));
        ends[lane] += count;
        long end = log.append(lane, entries.stream().map(ChangeProducer::record).toList());
        if (end != ends[lane]) {
            throw new IllegalStateException("Expected lane " + lane + " to end at " + ends[lane] + "; found " + end);
        }
    }

    /** Call it once nothing is appended any more. */
    public boolean isAllInFiles(Table seen) {
        return seen.source(Tables.LOG).lanes().start().equals(LaneVector.of(ends))
                && seen.find(Tables.ROWS).stream()
                        .allMatch(
                                rows -> rows.lanes().start().equals(rows.lanes().end()));
    }

    private static byte[] record(Sent.Entry entry) {
        Long amount = entry.amount();
        return Json.write(
                amount == null
                        ? Map.of(Cargo.KEY, entry.id(), Cargo.SEQ, entry.seq(), "fedcat:op", "d")
                        : Map.of(Cargo.KEY, entry.id(), Cargo.SEQ, entry.seq(), Cargo.AMOUNT, amount));
    }
}
