package io.fedcat.cli.backup;

import io.fedcat.cli.support.CatalogCommand;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.LocationsOption;
import io.fedcat.cli.support.Text;
import io.fedcat.model.table.TableName;
import io.fedcat.recovery.Export;
import io.fedcat.recovery.RecoveryRefusedException;
import io.fedcat.recovery.TableRecovery;
import io.fedcat.recovery.restore.Cuts;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code backup} that work on what is kept in the stores of one table. */
@Command
abstract class KeptRowsCommands extends CatalogCommand {
    /** What {@code --json} prints of an export. */
    record Exported(
            TableName table,
            long rows,
            long missing,
            long unsure,
            long other,
            long deleted,
            Map<String, String> unreadable,
            List<String> doubts) {}

    /** What {@code --json} prints of a discard. */
    record Kept(TableName table, List<String> kept, boolean discarded) {}

    private interface Step<T> {
        T of(TableRecovery recovery) throws IOException;
    }

    @Command(
            description =
                    "Write the rows that a restore or a salvage has kept, and that a table does not show, as Parquet.")
    void export(
            @Parameters(paramLabel = "TABLE") TableName table,
            @Parameters(paramLabel = "DIR", description = "A new or empty directory.") Path directory,
            @Option(
                            names = "--lost-id",
                            paramLabel = "ID",
                            description =
                                    "The id of a lost table of this name, if its release left no name in the stores.")
                    @Nullable
                    Set<Long> lostIds,
            @Mixin LocationsOption locations)
            throws IOException {
        Export export =
                take(table, locations, recovery -> recovery.export(directory, lostIds == null ? Set.of() : lostIds));
        export.unreadable().forEach((name, why) -> note("%s cannot be read: %s".formatted(name, why)));
        long restoredAt = catalog().catalogTag().join().restoredAt();
        if (restoredAt > 0 && export.rows() == 0) {
            boolean isLater = Cuts.tableUnlessDropped(catalog(), table)
                    .filter(found -> found.id() > restoredAt)
                    .isPresent();
            if (isLater) {
                note(
                        "%s was created after the restore. If a lost table had its name, its rows were looked for only at this one's locations. A relative path may have led elsewhere before the restore"
                                .formatted(table));
            }
            // Backups name their voters from format level 15 on.
            if (isLater
                    || catalog().cluster().restores(null).join().restores().stream()
                            .anyMatch(restore -> restore.voters().isEmpty())) {
                note(
                        "a release below format level 14 may have left no name with the rows of a table that it created after the backup. If a directory CATALOG-ID-SOURCE or a schema fedcat_CATALOG_ID_SOURCE has them, add: --lost-id ID");
            }
        }
        print(
                new Exported(
                        table,
                        export.rows(),
                        export.missing(),
                        export.unsure(),
                        export.other(),
                        export.deleted(),
                        export.unreadable(),
                        export.doubts()),
                """
                Exported %s to %s.
                  %s
                  other:   %d that are other versions of a row, as after a lost correction, or that the table may have. Compare them by key.
                  deleted: %d that the table shows, though they had been deleted.""".formatted(
                                Text.count(export.rows(), "row"),
                                directory,
                                export.isUnsure()
                                        ? "unsure:  %d that the table seems to lack. Compare them with its rows, and ingest those that it does."
                                                .formatted(export.unsure())
                                        : "missing: %d that the table lacks. Look at them, since one may have been refused, and then: fedcat ingest %s %s"
                                                .formatted(export.missing(), table, directory.resolve("missing")),
                                export.other(),
                                export.deleted()));
        if (!export.unreadable().isEmpty()) {
            throw ExitCode.FAILED.failure("the export lacks the rows of what cannot be read. It has all others");
        }
        if (export.isUnsure()) {
            throw ExitCode.OUT_OF_REACH.failure("the export has 'unsure' in place of 'missing', because "
                    + String.join(", and because ", export.doubts()));
        }
    }

    @Command(description = "List what restores and salvages have kept in a table's stores, or give it up.")
    void discard(
            @Parameters(paramLabel = "TABLE") TableName table,
            @Option(names = "--yes", description = "Give it up for good. Without this, nothing is changed.")
                    boolean yes,
            @Option(
                            names = "--give-up",
                            paramLabel = "N",
                            description =
                                    "How many rows 'backup export' writes. Unless that is 0, --yes is refused without it.")
                    long rows,
            @Option(
                            names = "--give-up-unreadable",
                            paramLabel = "NAME",
                            description = "A file or SQL table that 'backup export' cannot read.")
                    @Nullable
                    Set<String> unreadable,
            @Option(
                            names = "--give-up-unsure",
                            description = "Also if 'backup export' cannot tell which rows are missing.")
                    boolean unsure,
            @Mixin LocationsOption locations)
            throws IOException {
        TableRecovery.GiveUp agreed =
                new TableRecovery.GiveUp(rows, unreadable == null ? Set.of() : unreadable, unsure);
        TableRecovery.Kept kept = take(table, locations, recovery -> yes ? recovery.discard(agreed) : recovery.kept());
        if (kept.awaitsHorizon()) {
            note("the stores of a dropped table are listed only once no cut of it is pinned. Run this again then");
        }
        String next = yes
                ? "All of this was discarded. The collector frees what the table does not use."
                : "It may be the only copy of rows that were saved. To see those: fedcat backup export %s DIR. To give it up for good, add --yes."
                        .formatted(table);
        print(
                new Kept(table, kept.what(), yes),
                kept.what().isEmpty()
                        ? "Nothing is kept for " + table + "."
                        : String.join("\n", kept.what()) + "\n" + next);
    }

    private <T> T take(TableName table, LocationsOption locations, Step<T> step) throws IOException {
        try (Stores stores = new Stores(locations.storeSettings(clientOptions()))) {
            return step.of(new TableRecovery(WorkerContext.of(catalog(), stores, table, user())));
        } catch (RecoveryRefusedException e) {
            throw ExitCode.REFUSED.failure(String.valueOf(e.getMessage()));
        }
    }
}
