package io.fedcat.harness.simulation.steps;

import io.fedcat.harness.simulation.world.World;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The log is emptied and detached. It is attached again under a new name, or a new log takes its place. */
final class ReplaceLog implements Step {

    @Override
    public int weight(World world) {
        return world.damage().isPresent() ? 0 : 2;
    }

    @Override
    public void take(World world) {

        Ending.letAllEnd(world);
        String name = world.source(SourceKind.LOG);
        world.operate("publisher @ --once").require("publishing");
        world.operate("mover @ --once --every 0s --leave 0s --from %s --to %s"
                        .formatted(name, world.source(world.dice().oneOf(SourceKind.ROWS, SourceKind.FILES))))
                .require("emptying the log");
        replace(world, "", world.dice().oneIn(2));
    }

    /** @param options those of the detach */
    static void replace(World world, String options, boolean byNewLog) {
        Table table = world.observer().table();
        Source old = world.sourceOf(SourceKind.LOG);
        world.operate("table detach @ " + old.name() + options).require("detaching the log");
        String name = "log" + world.model().nextNumber();
        long[] starts = byNewLog
                ? new long[world.dice().between(1, 3)]
                : old.lanes().end().toArray();
        String mapping = IntStream.range(0, old.mapping().size())
                .mapToObj(i -> table.schema().columns().get(i).name() + ": "
                        + old.mapping().get(i).name())
                .collect(Collectors.joining(", "));
        String source = "{name: %s, kind: log, location: \"%s\", lanes: %s, start: %s, mapping: {%s}%s}"
                .formatted(
                        name,
                        byNewLog ? world.dir().resolve(name) : old.location(),
                        starts.length,
                        Arrays.toString(starts),
                        mapping,
                        old.setsAside() ? ", bad_records: set_aside" : "");
        world.operate("table attach @ -f " + world.write("source.yaml", source)).require("attaching a log");
    }
}
