package io.fedcat.cli.worker;

import static java.util.stream.Collectors.joining;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.LocationsOption;
import io.fedcat.cli.support.Text;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.StoreSettings;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.salvage.Losses;
import io.fedcat.workers.salvage.Salvager;
import io.fedcat.workers.salvage.TableSalvager;
import io.fedcat.workers.turn.Untouched;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "salvage", description = "Find what a table's stores have lost, and go on with what is left.")
public final class SalvageCommand extends StoreCommand {
    /**
     * @param source the row store that {@code lanes} are of, or several between commas
     * @param lost the files and log records that were left out
     */
    record Salvaged(
            String source, List<Integer> lanes, long positionsGivenUp, List<String> lost, long rowsBroughtBack) {}

    private record BrokenStore(String source, Salvager salvager, SortedMap<Integer, String> lanes) {}

    @Option(names = "--source", paramLabel = "NAME", description = "Mend only this source. Default: all.")
    @Nullable
    String source;

    // It lets a table go on without rows that are gone; there is no gain to measure. It is off because the loss is
    // final, while the store may yet come back. Turn it on once no better copy exists. See
    // journal/a-salvage-erased-a-saved-write.md.
    @Option(
            names = "--accept-loss",
            description = "Give up for good what the stores no longer have. Without this, nothing is changed.")
    boolean acceptLoss;

    // This and the next settle a write that the history can no longer prove saved or abandoned; there is no gain to
    // measure. They are off because a wrong guess shows an abandoned write or hides a saved one. Turn one on when the
    // salvage asks, and the writer's own record says which it was. See journal/a-salvage-erased-a-saved-write.md.
    @Option(
            names = "--keep-last-write",
            description = "Keep a lane's last write even if the history does not show that it was saved.")
    boolean keepLastWrite;

    @Option(names = "--drop-last-write", description = "Set such a write aside, although it may have been saved.")
    boolean dropLastWrite;

    // It lets a salvage go on without a store that the lost catalog had; there is no gain to measure. It is off because
    // that store may have the rows. Turn it on once it is gone for good. See
    // journal/a-salvage-missed-a-store-that-came-after-its-backup.md.
    @Option(
            names = "--ignore-other-stores",
            description = "Go on without the stores and fields that the table was given after the backup.")
    boolean ignoreOtherStores;

    @Mixin
    LocationsOption locations = new LocationsOption();

    @Override
    StoreSettings storeSettings() {
        return locations.storeSettings(clientOptions());
    }

    @Override
    void run(WorkerContext context) {
        if (keepLastWrite && dropLastWrite) {
            throw ExitCode.USAGE.failure("expected --keep-last-write or --drop-last-write; found both");
        }
        if (source != null) {
            // It must exist, and be fedcat's own.
            Table named = now();
            source(named, named.source(source).kind(), source);
        }
        TableSalvager whole = new TableSalvager(context, source, ignoreOtherStores);
        Losses losses = whole.findLosses();
        List<Source> sources = losses.table().sources().stream()
                .filter(whole.scopeIn(losses.table()).and(some -> !some.showsAttachedTable()))
                .toList();
        List<BrokenStore> broken = findBrokenStores(context, sources);
        if (losses.isEmpty() && broken.isEmpty()) {
            if (!whole.findsRowsToBringBack(losses)) {
                print(
                        new Salvaged(rowStoresIn(sources), List.of(), 0, List.of(), 0),
                        sources.stream().map(SalvageCommand::soundness).collect(joining(" ")));
                return;
            }
            note("the table lacks rows that moved after the backup. A salvage brings them back");
        }
        losses.describe().forEach(this::note);
        whole.spareSnapshots(losses).forEach(this::note);
        whole.snapshotsOfOlderRestores(losses).forEach(this::note);
        if (!acceptLoss || ignoreOtherStores) {
            // Otherwise the salvage stops, and says the same.
            whole.otherStores(losses.table()).forEach(this::note);
        }
        requireConsent(broken);

        // A lane's salvage is a write, after which no rows can be brought back.
        TableSalvager.Result result = losses.isEmpty() && !Untouched.is(losses.table())
                ? new TableSalvager.Result(0, List.of(), Map.of())
                : whole.salvage(keepLastWrite);
        result.remarks().forEach(this::note);
        List<String> done = new ArrayList<>();
        if (!losses.isEmpty()) {
            done.add("Left out the files and records that are lost.");
        }
        if (losses.files().values().stream().anyMatch(store -> !store.lost().isEmpty())) {
            done.add(
                    "The table's logs and row stores may still have rows of those files, so the collector frees nothing of them"
                            + " until the discard below.");
        }
        if (result.recovered() > 0) {
            done.add("Brought %s back from where they had moved after the backup."
                    .formatted(Text.count(result.recovered(), "row")));
        }
        long givenUp = 0;
        for (BrokenStore store : broken) {
            long positions = store.lanes().keySet().stream()
                            .mapToLong(lane -> store.salvager().salvage(lane, keepLastWrite))
                            .sum()
                    + result.positionsLeftOut().getOrDefault(store.source(), 0L);
            givenUp += positions;
            done.add("Salvaged %s of '%s', and gave up %s. Corrections that the store lost must be made again."
                    .formatted(
                            Text.count(store.lanes().size(), "lane"),
                            store.source(),
                            Text.count(positions, "position")));
        }
        if (givenUp > 0 && losses.table().sources().stream().anyMatch(some -> some.kind() == SourceKind.LOG)) {
            done.add(
                    "The table's logs may still have those rows, so the collector trims none until the discard below.");
        }
        done.add(
                ("To see which rows the table lacks now: fedcat verify %1$s. What was set aside, and every file that is no longer"
                                + " used, is kept until: fedcat backup discard %1$s --yes")
                        .formatted(table));
        List<Integer> lanes = broken.stream()
                .flatMap(store -> store.lanes().keySet().stream())
                .toList();
        print(
                new Salvaged(rowStoresIn(sources), lanes, givenUp, losses.describe(), result.recovered()),
                String.join("\n", done));
    }

    private static List<BrokenStore> findBrokenStores(WorkerContext context, List<Source> sources) {
        return sources.stream()
                .filter(some -> some.kind() == SourceKind.ROWS)
                .map(rows -> {
                    Salvager salvager = new Salvager(context, rows.name());
                    return new BrokenStore(rows.name(), salvager, salvager.findBrokenLanes());
                })
                .filter(store -> !store.lanes().isEmpty())
                .toList();
    }

    /** Says what the row stores would lose, and fails unless the operator has accepted the losses. */
    private void requireConsent(List<BrokenStore> broken) {
        boolean inDoubt = false;
        for (BrokenStore store : broken) {
            store.lanes().forEach((lane, reason) -> {
                note(reason);
                store.salvager().unwantedRows(lane).forEach(this::note);
            });
            inDoubt |= noteLastWrites(store.salvager(), store.lanes().keySet());
        }
        broken.stream()
                .limit(1)
                .forEach(store -> store.salvager().movedRecords().forEach(this::note));
        boolean needsChoice = inDoubt && !keepLastWrite && !dropLastWrite;
        String choice = "--keep-last-write or --drop-last-write";
        if (!acceptLoss) {
            String what = broken.isEmpty()
                    ? "some files or records of " + table
                    : broken.stream()
                            .map(store -> "%s of '%s'"
                                    .formatted(Text.count(store.lanes().size(), "lane"), store.source()))
                            .collect(joining(" and "));
            throw ExitCode.REFUSED.failure(("%s cannot be read, and nothing was changed. If no better copy of the store"
                            + " exists, back this one up and add --accept-loss%s")
                    .formatted(what, needsChoice ? ", and " + choice : ""));
        }
        if (needsChoice) {
            throw ExitCode.REFUSED.failure("nothing was changed. Say what becomes of each such write: add " + choice);
        }
    }

    private static String soundness(Source source) {
        return (source.kind() == SourceKind.ROWS ? "Every lane of '%s' is sound." : "Nothing is missing from '%s'.")
                .formatted(source.name());
    }

    private static String rowStoresIn(List<Source> sources) {
        return sources.stream()
                .filter(some -> some.kind() == SourceKind.ROWS)
                .map(Source::name)
                .collect(joining(","));
    }

    /** Returns whether any lane has a last write that is in doubt. */
    private boolean noteLastWrites(Salvager salvager, Set<Integer> lanes) {
        boolean any = false;
        for (int lane : lanes) {
            Optional<RowStore.LastWrite> write = salvager.lastWriteInDoubt(lane);
            if (write.isPresent()) {
                any = true;
                note(
                        "the last write that reached lane %d changed %s. The history does not show whether it was saved or refused"
                                .formatted(lane, Text.count(write.get().changes(), "row")));
            }
        }
        return any;
    }
}
