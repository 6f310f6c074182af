package io.fedcat.cli.worker;

import static java.util.stream.Collectors.joining;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.LocationsOption;
import io.fedcat.cli.support.Text;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.recovery.Salvage;
import io.fedcat.recovery.TableRecovery;
import io.fedcat.recovery.salvage.Losses;
import io.fedcat.stores.StoreSettings;
import io.fedcat.workers.WorkerContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
    record Salvaged(String source, List<Integer> lanes, long positionsGivenUp, List<String> lost) {}

    @Option(names = "--source", paramLabel = "NAME", description = "Mend only this source. Default: all.")
    @Nullable
    String source;

    // It lets a table go on without rows that are gone; there is no gain to measure. It is off because the loss is
    // final, while the store may yet come back. Turn it on once no better copy exists. See
    // journal/bugs/recovery/a-salvage-erased-a-saved-write.md.
    @Option(
            names = "--accept-loss",
            description = "Give up for good what the stores no longer have. Without this, nothing is changed.")
    boolean acceptLoss;

    // This and the next settle a write that the history can no longer prove saved or abandoned; there is no gain to
    // measure. They are off because a wrong guess shows an abandoned write or hides a saved one. Turn one on when the
    // salvage asks, and the writer's own record says which it was. See
    // journal/bugs/recovery/a-salvage-erased-a-saved-write.md.
    @Option(
            names = "--keep-last-write",
            description = "Keep a lane's last write even if the history does not show that it was saved.")
    boolean keepLastWrite;

    @Option(names = "--drop-last-write", description = "Set such a write aside, although it may have been saved.")
    boolean dropLastWrite;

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
        Salvage salvage = new TableRecovery(context).salvage(source);
        Losses losses = salvage.losses();
        List<Source> sources = salvage.sources();
        List<Salvage.BrokenStore> broken = salvage.brokenStores();
        if (!salvage.isNeeded()) {
            print(
                    new Salvaged(rowStoresIn(sources), List.of(), 0, List.of()),
                    sources.stream().map(SalvageCommand::soundness).collect(joining(" ")));
            return;
        }
        salvage.describe().forEach(this::note);
        requireConsent(broken, !salvage.lastWritesInDoubt().isEmpty());
        Map<String, Long> positionsBySource = salvage.run(keepLastWrite);
        List<String> done = new ArrayList<>();
        if (!losses.isEmpty()) {
            done.add("Left out the files and records that are lost.");
        }
        if (losses.files().values().stream().anyMatch(store -> !store.lost().isEmpty())) {
            done.add(
                    "The table's logs and row stores may still have rows of those files, so the collector frees nothing of them"
                            + " until the discard below.");
        }
        long givenUp = 0;
        for (Salvage.BrokenStore store : broken) {
            long positions = positionsBySource.getOrDefault(store.source(), 0L);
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
                ("To see which rows the table lacks now: fedcat verify %1$s. To get those that other stores still have: fedcat backup export %1$s DIR. What was set aside, and every file that is no longer"
                                + " used, is kept until: fedcat backup discard %1$s --yes")
                        .formatted(table));
        List<Integer> lanes = broken.stream()
                .flatMap(store -> store.lanes().keySet().stream())
                .toList();
        print(new Salvaged(rowStoresIn(sources), lanes, givenUp, losses.describe()), String.join("\n", done));
    }

    /** Fails unless the operator has accepted the losses. */
    private void requireConsent(List<Salvage.BrokenStore> broken, boolean inDoubt) {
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
}
