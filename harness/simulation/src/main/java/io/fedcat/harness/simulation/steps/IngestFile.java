package io.fedcat.harness.simulation.steps;

import io.fedcat.harness.simulation.machine.SimulatedProcess;
import io.fedcat.harness.simulation.model.NewRows;
import io.fedcat.harness.simulation.world.World;
import io.fedcat.model.codec.Json;
import io.fedcat.model.table.SourceKind;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A user runs {@code fedcat ingest}, and runs it again after a failure. Its rows must still appear only once. */
final class IngestFile implements Step {

    private record Unconfirmed(NewRows rows, String command, int damageMark, List<SimulatedProcess> runs) {}

    private final List<Unconfirmed> unconfirmed = new ArrayList<>();

    @Override
    public int weight(World world) {
        return 6;
    }

    @Override
    public void take(World world) {
        // Its note goes back with the catalog, and means nothing of a store that has lost writes.
        unconfirmed.removeIf(ingest -> world.damage().hasBeenSince(ingest.damageMark));
        List<Unconfirmed> stopped = unconfirmed.stream()
                .filter(each -> each.runs.stream().noneMatch(SimulatedProcess::isActive))
                .toList();
        Unconfirmed ingest = stopped.isEmpty() || world.dice().oneIn(3)
                ? prepare(world)
                : world.dice().pick(stopped);
        SimulatedProcess run = world.start("ingest-command", job -> {
            if (job.command(ingest.command).succeeded()) {
                // The job may lose the exit code.
                if (ingest.runs.size() > 1) {
                    unconfirmed.remove(ingest);
                }
                if (!world.damage().hasBeenSince(ingest.damageMark)) {
                    ingest.rows.requireShown(world.model().now());
                }
            }
        });
        ingest.rows.isWrittenBy(run);
        ingest.runs.add(run);
        if (ingest.runs.size() > 1) {
            // No real process starts in less. A run that ended within this time would count as one that came before.
            world.machine().runFor(Duration.ofMillis(15));
        }
    }

    private Unconfirmed prepare(World world) {
        SourceKind kind = world.dice().oneOf(SourceKind.LOG, SourceKind.ROWS);
        NewRows rows = Ingest.expect(world, kind);
        String name = "input-" + world.model().nextNumber();
        String lines = rows.values().stream()
                .map(row -> new String(Json.write(row), StandardCharsets.UTF_8) + "\n")
                .collect(Collectors.joining());
        String command = "ingest @ %s --source %s --id %s --claim-ttl 1s"
                .formatted(world.write(name + ".jsonl", lines), world.source(kind), name);
        Unconfirmed ingest = new Unconfirmed(rows, command, world.damage().mark(), new ArrayList<>());
        unconfirmed.add(ingest);
        return ingest;
    }
}
