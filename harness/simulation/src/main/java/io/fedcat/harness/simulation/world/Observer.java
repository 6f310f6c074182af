package io.fedcat.harness.simulation.world;

import io.fedcat.client.FedcatClient;
import io.fedcat.client.PinnedCut;
import io.fedcat.data.row.Row;
import io.fedcat.engines.splits.Split;
import io.fedcat.harness.simulation.machine.SimulatedProcess;
import io.fedcat.harness.simulation.model.Sighting;
import io.fedcat.harness.simulation.model.Violation;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the table after every commit, and again for as long as that cut is pinned. Nothing befalls it, and it takes no time. */
public final class Observer implements AutoCloseable {
    private final World world;
    private final FedcatClient client;
    private final Stores stores = new Stores();
    private final Deque<PinnedCut> pinned = new ArrayDeque<>();
    private final Map<List<Object>, List<Row>> filesRead = new HashMap<>();
    private final Map<List<Object>, List<Row>> readThroughCache = new HashMap<>();
    private final Map<Long, List<Split>> checkedPlans = new HashMap<>();
    private final MaskCheck masks = new MaskCheck();
    private Sighting last = new Sighting(List.of());

    Observer(World world, FedcatClient client) {
        this.world = world;
        this.client = client;
    }

    /** For the simulation's own, quiet calls. */
    public FedcatClient client() {
        return client;
    }

    public Table table() {
        return client.cut(World.TABLE).join().table();
    }

    public long version() {
        return client.clock().join().version();
    }

    /** What the newest commit showed. */
    public Sighting last() {
        return last;
    }

    void saved(Commit commit, @Nullable SimulatedProcess sender) {
        PinnedCut cut = client.cut(World.TABLE).join();
        world.log("saved version %s: %s"
                .formatted(
                        cut.version(),
                        commit.changes().stream()
                                .map(change -> change.getClass().getSimpleName())
                                .distinct()
                                .toList()));
        world.trace().remark(commit.changes().toString());
        world.trace().count("commits");
        pinned.add(cut);
        last = read(cut);
        world.model().saved(cut.version(), commit, sender, last);
    }

    /** Checks the table as it is now, and gives what was read. */
    public Sighting look() {
        return world.machine().quietly(() -> {
            PinnedCut cut = client.cut(World.TABLE).join();
            pinned.add(cut);
            last = check(cut);
            return last;
        });
    }

    /** For a table that the model no longer follows. */
    public Sighting readUnchecked() {
        return world.machine().quietly(() -> read(client.cut(World.TABLE).join()));
    }

    /** Checks the oldest cut that is still pinned, which is the first that a collector would harm, and every pinned cut through the cache. */
    void lookBack() {
        pinned.removeIf(cut -> cut.pinRemaining().isNegative());
        if (!pinned.isEmpty()) {
            check(pinned.getFirst());
            check(world.dice().pick(pinned));
        }
        pinned.stream().filter(cut -> !world.damage().concerns(cut.version())).forEach(this::checkThroughCache);
    }

    /** Any step may have changed the cache, and with it how an earlier cut is read. */
    private void checkThroughCache(PinnedCut cut) {
        Table table = cut.table();
        Reading reading = new Reading(table, Reading.Way.THROUGH_THE_CACHE, stores);
        if (reading.splits().stream().noneMatch(Split.OfCache.class::isInstance)
                || reading.splits().equals(checkedPlans.put(cut.version(), reading.splits()))) {
            return;
        }
        world.trace().count("pinned cuts read through the cache");
        Sighting seen = reading.read(split -> readThroughCache.computeIfAbsent(
                List.of(split, table.schema().id(), table.edits()), unused -> rowsOf(table, split)));
        seen.failure().ifPresent(failure -> {
            throw new Violation(
                    "version %s is pinned, and cannot be read through the cache".formatted(cut.version()), failure);
        });
        world.model().check(cut.version(), seen);
    }

    private Sighting check(PinnedCut cut) {
        Sighting seen = read(cut);
        world.model().check(cut.version(), seen);
        return seen;
    }

    private Sighting read(PinnedCut cut) {
        Sighting seen =
                new Reading(cut.table(), Reading.Way.FROM_THE_STORES, stores).read(split -> rowsOf(cut.table(), split));
        world.trace().cover(seen.rows().toString());
        world.trace().count("queries");
        seen.failure()
                .filter(failure -> !world.damage().concerns(cut.version()))
                .ifPresent(failure -> {
                    throw new Violation("version %s is pinned, and cannot be read".formatted(cut.version()), failure);
                });
        if (seen.failure().isEmpty() && !world.damage().concerns(cut.version())) {
            masks.check(cut.table(), stores);
        }
        return seen;
    }

    /** Reading Parquet took half of a history's time, and a file never changes. So it is enough that it is still there. */
    private List<Row> rowsOf(Table table, Split split) {
        return split instanceof Split.OfFile whole
                        && Files.exists(Path.of(whole.file().path()))
                ? filesRead.computeIfAbsent(
                        List.of(split, table.schema().id(), table.edits()),
                        unused -> Reading.rowsOf(table, split, stores))
                : Reading.rowsOf(table, split, stores);
    }

    @Override
    public void close() {
        client.close();
        stores.close();
    }
}
