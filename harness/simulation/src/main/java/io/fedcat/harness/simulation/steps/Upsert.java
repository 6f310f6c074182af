package io.fedcat.harness.simulation.steps;

import io.fedcat.harness.simulation.model.Cells;
import io.fedcat.harness.simulation.model.ChangeStream;
import io.fedcat.harness.simulation.model.ChangeStream.Event;
import io.fedcat.harness.simulation.model.Column;
import io.fedcat.harness.simulation.world.World;
import io.fedcat.model.codec.Json;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.workers.Segmenting;
import io.fedcat.workers.publish.Publisher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A producer appends upserts and deletes to a keyed table's log, or repeats earlier ones in any lane. Or a publisher resolves them. */
final class Upsert implements Step {
    private final ChangeStream stream;
    private final List<Event> sent = new ArrayList<>();
    private final List<byte[]> records = new ArrayList<>();

    Upsert(World world) {
        this.stream = world.model().expect(new ChangeStream());
        world.damage().editsBegin();
    }

    @Override
    public int weight(World world) {
        return 40;
    }

    @Override
    public void take(World world) {
        if (world.dice().oneIn(2)) {
            resolve(world);
            return;
        }
        Table table = world.observer().table();
        Source log = world.sourceOf(SourceKind.LOG);
        int from = sent.size();
        if (from > 0 && world.dice().oneIn(3)) {
            from = world.dice().between(0, from - 1);
            world.trace().count("replays");
        } else {
            for (int left = world.dice().between(1, 6); left > 0; left--) {
                invent(world, table, log);
            }
        }
        append(world, IntStream.range(from, sent.size()).boxed().toList());
    }

    /** A replay that reaches a key's delete would hide that the row came back before it, so this one has no deletes. */
    @Override
    public void end(World world) {
        world.operate("publisher @ --once").require("publishing");
        append(
                world,
                IntStream.range(0, sent.size())
                        .filter(place -> !sent.get(place).deletes())
                        .boxed()
                        .toList());
    }

    private void append(World world, List<Integer> places) {
        Table table = world.observer().table();
        Source log = world.sourceOf(SourceKind.LOG);
        int lane = world.dice().between(0, log.lanes().count() - 1);
        List<Event> events = places.stream().map(sent::get).toList();
        List<byte[]> appended = places.stream().map(records::get).toList();
        world.log("lane %s gets %s".formatted(lane, events));
        stream.append(lane, events);
        world.complete("producer", job -> job.stores().log(table, log).append(lane, appended));
    }

    private void invent(World world, Table table, Source log) {
        List<Long> ids = Stream.concat(
                        sent.stream().map(event -> event.cells().id()), world.model().now().shown().stream())
                .toList();
        Cells any = ids.isEmpty() || world.dice().oneIn(5)
                ? world.model().newRow(world.dice())
                : world.model().newValues(world.dice().pick(ids), world.dice());
        Cells cells = world.dice().oneIn(8) ? any : withOrder(world, any);
        Map<String, @Nullable Object> record = Produce.fieldsOf(cells.withKey(), table, log);
        boolean deletes = world.dice().oneIn(4);
        if (deletes) {
            record.put("fedcat:op", "d");
        }
        boolean isBad = log.setsAside()
                && !world.damage().mayUndoSettingAside()
                && world.dice().oneIn(10);
        if (isBad) {
            world.trace().count("bad records");
            record.put(Column.ORDER, "seven");
        }
        sent.add(new Event(cells, (Long) cells.byName().get(Column.ORDER), deletes, isBad));
        records.add(Json.write(record));
    }

    private static Cells withOrder(World world, Cells cells) {
        return cells.byName().get(Column.ORDER) != null
                ? cells
                : withOrder(world, world.model().newValues(cells.id(), world.dice()));
    }

    /** It lives long, and often lets others publish between its rounds, so that its index falls behind. */
    private static void resolve(World world) {
        String log = world.source(SourceKind.LOG);
        Segmenting segmenting = world.dice().oneOf(Segmenting.NEVER, Segmenting.ALWAYS);
        int rounds = world.dice().oneOf(1, 4, 12);
        world.start("resolver", job -> {
            try (Publisher publisher = new Publisher(job.context().withSegmenting(segmenting), log, Duration.ZERO)) {
                for (int round = 0; round < rounds; round++) {
                    job.attempt(publisher::round);
                    if (!world.dice().oneIn(3)) {
                        job.attempt(publisher::standDown);
                    }
                    job.sleep(Wait.someTime(world));
                }
            }
        });
    }
}
