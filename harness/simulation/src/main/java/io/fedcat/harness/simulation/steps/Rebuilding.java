package io.fedcat.harness.simulation.steps;

import io.fedcat.harness.simulation.model.Violation;
import io.fedcat.harness.simulation.model.Write;
import io.fedcat.harness.simulation.world.World;
import io.fedcat.local.Directories;
import io.fedcat.local.memory.MemoryCatalog;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.server.raft.RestoreChoices;
import io.fedcat.stores.location.Tenancy;
import io.fedcat.workers.turn.Turn;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A history in which the catalog is lost or goes back, and an operator follows docs/recovery.md. That must give exactly the rows that the table had, but for
 * those that the export names in {@code other}.
 */
public final class Rebuilding {
    /** The seeds from here on play it, and for a keyed table their negatives. */
    public static final long FIRST_SEED = 1_000_000;

    private enum Disaster {
        NEWEST_BACKUP,
        /** Collectors have gone on after it. */
        OLD_BACKUP,
        CATALOG_GOES_BACK
    }

    private record Relocation(String source, Path from, Path to) {}

    private final World world;
    private final Path backup;
    private final List<Relocation> relocations = new ArrayList<>();

    private Rebuilding(World world) {
        this.world = world;
        this.backup = world.dir().resolve("backup");
    }

    public static void play(World world) {
        new Rebuilding(world).play(world.dice().oneOf(Disaster.values()));
    }

    private void play(Disaster disaster) {
        world.trace().count(disaster.name());
        List<Step> steps = new ArrayList<>(world.isKeyed() ? Step.alwaysIfKeyed(world) : Step.always());
        steps.addAll(List.of(new EditRows(), new Fold(), new Render()));
        if (!world.isKeyed()) {
            steps.addAll(List.of(new LoadFile(), new Correct(), new ProduceBadRecords()));
        }
        Set<Long> deletedInPlace = new TreeSet<>();
        world.model().<Write>expect((commit, sender, seen, next) -> {
            if (commit.changes().stream().anyMatch(io.fedcat.model.change.Correct.class::isInstance)) {
                world.model().now().rows().keySet().stream()
                        .filter(id -> !seen.rows().containsKey(id))
                        .forEach(deletedInPlace::add);
            }
        });
        world.found();
        work(steps, world.dice().oneIn(3));
        int knownRelocations = relocations.size();
        MemoryCatalog oldDisk = world.copyOfCatalog();
        if (disaster != Disaster.CATALOG_GOES_BACK) {
            world.operate("backup create " + backup + (disaster == Disaster.OLD_BACKUP ? " --copy" : ""))
                    .require("the backup");
        }
        work(steps, world.dice().oneIn(3));
        Ending.letAllEnd(world);
        world.operate("publisher @ --once").require("publishing");
        Map<Long, Map<String, Object>> confirmed = world.observer().look().rows();
        boolean setsAside = world.sourceOf(SourceKind.LOG).setsAside();
        Set<String> badRecords = badRecords();
        Set<Long> everShown = Set.copyOf(world.model().now().shown());
        // The guide names both: a write that was never saved, and a deletion that a collector has erased from its row
        // store.
        LongPredicate mayAppear =
                id -> !everShown.contains(id) || (disaster != Disaster.NEWEST_BACKUP && deletedInPlace.contains(id));

        if (disaster == Disaster.CATALOG_GOES_BACK) {
            goBackTo(oldDisk);
        }
        restore(relocations.subList(knownRelocations, relocations.size()));
        if (setsAside) {
            world.operate("bad-records @ --set-aside").require("setting records aside again");
        }
        world.operate("publisher @ --once").require("catching up");
        FollowedExport export = new FollowedExport(world);
        Stream.concat(
                        relocations.stream().map(Relocation::from),
                        table().sources().stream().map(source -> Path.of(source.location())))
                .filter(Files::exists)
                .forEach(export::requireSameOrFailureWithout);
        export.followAndRequire(confirmed, mayAppear);
        if (!badRecords().containsAll(badRecords)) {
            throw new Violation("the bad records were %s, and are %s".formatted(badRecords, badRecords()));
        }
        world.trace().count("tables rebuilt");
    }

    private void work(List<Step> steps, boolean relocates) {
        Step.takeSome(world, steps, 18, 2);
        if (relocates) {
            relocate();
        }
        Step.takeSome(world, steps, 18, 2);
    }

    /** As docs/stores.md says. */
    private void relocate() {
        Ending.letAllEnd(world);
        Source source = world.sourceOf(world.isKeyed() || world.dice().oneIn(2) ? SourceKind.FILES : SourceKind.ROWS);
        Relocation relocation = new Relocation(
                source.name(), Path.of(source.location()), world.dir().resolve("place-" + relocations.size()));
        StoreGoesBack.replace(relocation.to, relocation.from);
        Path home = relocation
                .to
                .resolve("fedcat")
                .resolve(Tenancy.of(table(), source).directoryName());
        Stream.of("data", "cache").map(home::resolve).forEach(Directories::delete);
        world.operate("table relocate @ %s %s".formatted(source.name(), relocation.to))
                .require("a relocation");
        world.trace().count("relocations");
        relocations.add(relocation);
    }

    /** Its tokens catch up, and every worker has its turn before anybody notices. */
    private void goBackTo(MemoryCatalog oldDisk) {
        long lastToken = lastToken();
        world.replaceCatalog(() -> oldDisk);
        while (lastToken() <= lastToken) {
            world.complete(
                    "operator",
                    job -> job.attempt(() -> Turn.seize(job.context(), world.source(SourceKind.FILES), ClaimKind.WRITE)
                            .close()));
        }
        for (String line : List.of(
                "publisher @ --once",
                "mover @ --once --every 0s --leave 0s --from log --to files",
                "folder @ --once",
                "collector @ --once")) {
            world.operate(line);
            world.machine().runFor(world.retention().multipliedBy(2));
        }
        world.operate("backup create " + backup).require("the backup");
    }

    private void restore(List<Relocation> forgotten) {
        world.replaceCatalog(() -> MemoryCatalog.restore(backup, RestoreChoices.NONE, world.retention()));
        if (!world.operate("backup check @").succeeded()) {
            world.operate("backup accept @ --yes").require("accepting the table");
        } else if (!forgotten.isEmpty()) {
            throw new Violation("the check has passed over a later relocation");
        }
        for (Relocation relocation : forgotten) {
            world.operate("table relocate @ %s %s --no-notice --no-check".formatted(relocation.source, relocation.to))
                    .require("repeating a relocation");
            world.operate("backup check @");
        }
        world.operate("salvage @ --accept-loss --keep-last-write").require("the salvage");
    }

    /** Each by its source, lane and position. */
    private Set<String> badRecords() {
        return world.operate("bad-records @")
                .out()
                .lines()
                // Whether a keyed table refuses a record for its order depends on which lane comes first.
                .filter(line -> !line.contains("expected an order above"))
                .map(line -> line.replaceFirst(",\"reason.*", ""))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private long lastToken() {
        return world.machine()
                .quietly(() -> world.observer().client().retention(World.TABLE).join())
                .lastToken();
    }

    private Table table() {
        return world.machine().quietly(world.observer()::table);
    }
}
