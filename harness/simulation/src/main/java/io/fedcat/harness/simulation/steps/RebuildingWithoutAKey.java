package io.fedcat.harness.simulation.steps;

import io.fedcat.client.Blocking;
import io.fedcat.client.PinnedCut;
import io.fedcat.data.row.Row;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.harness.simulation.model.Violation;
import io.fedcat.harness.simulation.world.Job;
import io.fedcat.harness.simulation.world.World;
import io.fedcat.local.Directories;
import io.fedcat.local.memory.MemoryCatalog;
import io.fedcat.server.raft.RestoreChoices;
import io.fedcat.workers.edit.Editor;
import io.fedcat.workers.edit.RowChanges;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A history in which a table without a key is salvaged or restored several times, and an operator follows docs/recovery.md each time. No key
 * keeps a row from being ingested twice. Every lost row has a copy and no write is in doubt, so the result must be exact, without {@code other}.
 */
public final class RebuildingWithoutAKey {
    /** The seeds from here on play it. */
    public static final long FIRST_SEED = 2_000_000;

    private final World world;

    /** The status of each row by its id, which only the test knows to be unique. */
    private final NavigableMap<Long, String> confirmed = new TreeMap<>();

    private RebuildingWithoutAKey(World world) {
        this.world = world;
    }

    public static void play(World world) {
        world.foundWithoutAKey();
        RebuildingWithoutAKey history = new RebuildingWithoutAKey(world);
        for (int disasters = 0; disasters < 4; disasters++) {
            history.work();
            if (world.dice().oneIn(2)) {
                history.loseFiles();
            } else {
                history.loseTheCatalog();
            }
            history.followTheExport();
            if (world.dice().oneIn(2)) {
                history.collect();
            }
        }
    }

    private void work() {
        for (int steps = world.dice().between(0, 6); steps > 0; steps--) {
            String source = world.dice().oneOf("log", "rows");
            switch (world.dice().between(0, 4)) {
                case 0, 1 -> ingest(source);
                case 2 -> move(source, source.equals("log") ? world.dice().oneOf("rows", "files") : "files");
                default -> edit();
            }
        }
    }

    private void ingest(String source) {
        StringBuilder lines = new StringBuilder();
        for (int rows = world.dice().between(1, 4); rows > 0; rows--) {
            long id = world.model().nextNumber();
            confirmed.put(id, "open");
            lines.append("{\"id\": %s, \"status\": \"open\"}\n".formatted(id));
        }
        Path file = world.write("rows-" + confirmed.lastKey() + ".jsonl", lines.toString());
        world.operate("ingest @ %s --source %s".formatted(file, source)).require("an ingest");
    }

    private void move(String from, String to) {
        world.operate("mover @ --once --every 0s --leave 0s --from %s --to %s".formatted(from, to))
                .require("a move");
    }

    private void edit() {
        List<Long> newest = confirmed.descendingKeySet().stream().limit(3).toList();
        Map<Long, String> updates = new TreeMap<>();
        for (long id : newest) {
            String before = confirmed.remove(id);
            if (!world.dice().oneIn(4)) {
                String after = world.dice().oneOf("open", "done");
                updates.put(id, after);
                world.trace().count(after.equals(before) ? "updates that left a row equal" : "other updates");
            }
        }
        confirmed.putAll(updates);
        replace(newest, updates);
    }

    /** As a statement does. */
    private void replace(List<Long> ids, Map<Long, String> by) {
        if (!ids.isEmpty()) {
            world.complete("editor", job -> {
                new Editor(job.context()).apply(() -> {
                    PinnedCut cut = Blocking.await(job.client().cut(World.TABLE));
                    RowChanges.Builder changes = new RowChanges.Builder(cut.table(), cut.version());
                    rowsFor(job).stream()
                            .filter(row -> ids.contains(row.get(0)))
                            .forEach(row -> changes.kill(row.origin()));
                    by.forEach((id, status) -> changes.add(List.of(id, status)));
                    return changes.build();
                });
                return ids;
            });
        }
    }

    private void loseFiles() {
        String source = world.dice().oneOf("log", "rows");
        List<Path> older = dataFiles();
        ingest(source);
        move(source, "files");
        dataFiles().stream().filter(file -> !older.contains(file)).forEach(Directories::delete);
        world.operate("salvage @ --accept-loss").require("the salvage");
        world.trace().count("salvages");
    }

    private void loseTheCatalog() {
        Path backup = backUp();
        work();
        world.replaceCatalog(() -> MemoryCatalog.restore(backup, RestoreChoices.NONE, world.retention()));
        world.operate("backup check @").require("the check");
        world.operate("publisher @ --once").require("catching up");
        world.trace().count("restores that passed");
    }

    private void followTheExport() {
        Path export = export();
        replace(
                LaterRows.read(export.resolve("deleted")).stream()
                        .map(LaterRows::idOf)
                        .toList(),
                Map.of());
        if (!LaterRows.read(export.resolve("missing")).isEmpty()) {
            world.operate("ingest @ %s --source %s"
                            .formatted(export.resolve("missing"), world.dice().oneOf("log", "rows")))
                    .require("ingesting the export");
        }
        requireExact("the export was followed");
        world.operate("backup discard @ --yes --give-up "
                        + LaterRows.read(export()).size())
                .require("the discard");
    }

    private void collect() {
        if (world.dice().oneIn(3)) {
            world.machine().runFor(world.retention().multipliedBy(2));
        }
        var unused = backUp();
        world.operate("collector @ --once").require("the collector");
        List<Map<String, Object>> kept = LaterRows.read(export());
        if (!kept.isEmpty()) {
            throw new Violation("after a discard, the collector has kept " + kept);
        }
        requireExact("the collector");
    }

    private void requireExact(String after) {
        List<String> shown = world.complete("reader", RebuildingWithoutAKey::rowsFor).stream()
                .map(row -> row.get(0) + "=" + row.get(1))
                .sorted()
                .toList();
        if (!shown.equals(
                confirmed.entrySet().stream().map(String::valueOf).sorted().toList())) {
            throw new Violation("the rows were %s, and are %s after %s".formatted(confirmed, shown, after));
        }
    }

    private static List<Row> rowsFor(Job job) {
        return TableScan.of(Blocking.await(job.client().cut(World.TABLE)).table())
                .rows(job.stores())
                .toList();
    }

    private Path backUp() {
        return written("backup create ", "backup");
    }

    private Path export() {
        return written("backup export @ ", "export");
    }

    private Path written(String command, String what) {
        Path path = world.dir().resolve(what + "-" + world.model().nextNumber());
        world.operate(command + path).require("the " + what);
        return path;
    }

    private List<Path> dataFiles() {
        try (Stream<Path> files = Files.walk(world.dir().resolve("files"))) {
            return files.filter(file -> file.toString().matches(".*/data/.*\\.parquet"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
