package io.fedcat.harness.bench.generator;

import io.fedcat.harness.bench.check.Sighting;
import io.fedcat.harness.bench.schedule.Share;
import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.harness.bench.write.Writers;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.table.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;

/** Takes sightings and held cuts to the generator that has their table's record and stores, which may be this one. */
final class Courier {
    private record HeldCut(int table, Table cut) {}

    private final Share share;
    private final List<TablePlan> tables;
    private final Link link;
    private final Queue<Sighting> sightings = new ConcurrentLinkedQueue<>();
    private final Queue<HeldCut> heldCuts = new ConcurrentLinkedQueue<>();
    private final Queue<byte[]> arrived = new ConcurrentLinkedQueue<>();

    Courier(Share share, List<TablePlan> tables, Link link) {
        this.share = share;
        this.tables = tables;
        this.link = link;
    }

    void post(Sighting sighting) {
        sightings.add(sighting);
    }

    void post(int table, Table heldCut) {
        heldCuts.add(new HeldCut(table, heldCut));
    }

    void receive(Message.Evidence evidence) {
        arrived.add(evidence.items());
    }

    /** Sends on what is for others, and hands the rest to this generator's own writers. */
    synchronized void deliver(Writers writers) {
        Map<Integer, ByteWriter> parcels = new HashMap<>();
        IntFunction<ByteWriter> parcelFor =
                table -> parcels.computeIfAbsent(share.ownerOf(table), unused -> new ByteWriter())
                        .number(table);
        for (Sighting each = sightings.poll(); each != null; each = sightings.poll()) {
            if (share.owns(each.table())) {
                writers.check(each);
            } else {
                parcelFor
                        .apply(each.table())
                        .flag(false)
                        .number(each.version())
                        .number(each.changedAt())
                        .number(each.fingerprint());
            }
        }
        for (HeldCut each = heldCuts.poll(); each != null; each = heldCuts.poll()) {
            if (share.owns(each.table)) {
                writers.scan(each.table, each.cut);
            } else {
                TableDelta.write(parcelFor.apply(each.table).flag(true), TableDelta.blank(each.cut.name()), each.cut);
            }
        }
        parcels.forEach((owner, items) -> link.send(new Message.Evidence(owner, items.toArray())));
        for (byte[] items = arrived.poll(); items != null; items = arrived.poll()) {
            unpack(new ByteReader(items), writers);
        }
    }

    private void unpack(ByteReader items, Writers writers) {
        while (items.remaining() > 0) {
            int table = items.upTo(tables.size() - 1);
            if (items.flag()) {
                writers.scan(
                        table,
                        TableDelta.read(
                                items, TableDelta.blank(tables.get(table).name())));
            } else {
                writers.check(new Sighting(table, items.number(), items.number(), items.number()));
            }
        }
    }
}
