package io.fedcat.harness.simulation.steps;

import static java.util.stream.Collectors.joining;

import io.fedcat.data.row.Values;
import io.fedcat.harness.simulation.model.NewRows;
import io.fedcat.harness.simulation.world.World;
import io.fedcat.model.table.SourceKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A user runs {@code fedcat load}, and runs it again: after a failure, after a success, or while it still runs. Its rows must appear once. */
final class LoadFile implements Step {
    private record Input(NewRows rows, String command, int damageMark) {}

    private final List<Input> inputs = new ArrayList<>();

    @Override
    public int weight(World world) {
        return world.damage().isPresent() ? 0 : 6;
    }

    @Override
    public void take(World world) {
        world.damage().editsBegin();
        world.trace().count("loads");
        // A restore may take the rows away with their note, and the model expects no row to come twice.
        inputs.removeIf(input -> world.damage().hasBeenSince(input.damageMark));
        Input input = inputs.isEmpty() || world.dice().oneIn(2) ? prepare(world) : inputs.get(inputs.size() - 1);
        input.rows.isWrittenBy(world.start("load-command", job -> {
            if (job.command(input.command).succeeded() && !world.damage().hasBeenSince(input.damageMark)) {
                input.rows.requireShown(world.model().now());
            }
        }));
    }

    private Input prepare(World world) {
        NewRows rows = Ingest.expect(world, SourceKind.FILES);
        List<String> names = rows.values().stream()
                .flatMap(row -> row.keySet().stream())
                .distinct()
                .toList();
        StringBuilder csv = new StringBuilder(String.join(",", names));
        rows.values()
                .forEach(row -> csv.append(
                        names.stream().map(name -> field(row.get(name))).collect(joining(",", "\n", ""))));
        String command = "load @ %s --claim-ttl 1s"
                .formatted(world.write("load-" + world.model().nextNumber() + ".csv", csv.toString()));
        inputs.add(new Input(rows, command, world.damage().mark()));
        return inputs.get(inputs.size() - 1);
    }

    private static String field(@Nullable Object value) {
        return value == null ? "" : '"' + Values.text(value).replace("\"", "\"\"") + '"';
    }
}
