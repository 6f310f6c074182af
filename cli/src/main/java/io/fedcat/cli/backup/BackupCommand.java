package io.fedcat.cli.backup;

import static java.util.stream.Collectors.joining;

import io.fedcat.catalog.Backup;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.LocationsOption;
import io.fedcat.cli.support.Text;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.access.Grant;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.request.RecordBackup;
import io.fedcat.model.request.ReleaseBackup;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.table.TableName;
import io.fedcat.recovery.restore.Quarantine;
import io.fedcat.recovery.restore.StoreCheck;
import io.fedcat.server.raft.RestoreChoices;
import io.fedcat.server.raft.Restoring;
import io.fedcat.server.runtime.ConfigFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Back the catalog up while it serves, and found a new cluster from that.")
public final class BackupCommand extends KeptRowsCommands {
    /** What {@code --json} prints of a backup. */
    record Summary(String cluster, String takenAt, long version, int tables, int keys, List<Grant> grants) {}

    private static final String FILE_OR_DIRECTORY = "A backup, or a backup_dir for its newest.";

    private static final String WAYS_ON = " Restore a later backup, or bring back the stores as they were."
            + " To go on without what is missing: fedcat backup accept TABLE --yes, then fedcat salvage TABLE, and then fedcat backup export TABLE DIR."
            + " If a store has moved: accept the table, run fedcat table relocate --no-notice, and then: fedcat backup check TABLE";

    private static final String AFTER_A_NOTICE =
            " For a notice, restore a later backup. Or, before you start the workers: fedcat backup accept TABLE --yes."
                    + " Then repeat a relocation that you know to be right. For a key that was used again: drop the column that has it here, run"
                    + " fedcat publisher TABLE --once, and add the column again";

    @Command(description = "Write the newest version of the catalog to a file. The stores are not in it.")
    void create(
            @Parameters(paramLabel = "FILE") Path file,
            @Option(
                            names = "--pin",
                            paramLabel = "TIME",
                            description =
                                    "Have the stores keep what it names for this long. Default: until the next backup.")
                    @Nullable
                    Duration pin,
            @Option(
                            names = "--copy",
                            description =
                                    "A casual copy: collectors go on waiting for the last backup, and not for this one.")
                    boolean copy)
            throws IOException {
        if (pin != null) {
            save(new TakePin("backup-" + Instant.now().toEpochMilli(), null, user(), pin.toMillis()));
        }
        boolean recorded = !copy && catalog().clock().join().level().has(FormatLevel.LEVEL_12);
        Backup.Outline backup = BackupFile.write(file, draft -> {
            if (recorded) {
                save(RecordBackup.BEGINNING);
            } else if (copy && catalog().clock().join().level().has(FormatLevel.LEVEL_14)) {
                save(RecordBackup.COPY);
            }
            catalog().cluster().backup(draft).join();
        });
        if (recorded) {
            save(new RecordBackup(backup.label().version()));
        } else if (!copy) {
            note("collectors will not wait for this backup. They do for those taken after: fedcat cluster upgrade");
        }
        describe(backup, false);
    }

    @Command(description = "Let collectors free what the newest backup names. It may then fail its check.")
    void release(
            @Option(names = "--yes", required = true, description = "Confirm that you give that backup up.")
                    boolean unusedYes) {
        save(new ReleaseBackup());
        print(Map.of("released", true), "Collectors wait for no backup until the next one is taken.");
    }

    @Command(description = "Check that a file is a whole backup, say of what, and list its grants.")
    void show(@Parameters(paramLabel = "FILE|DIR", description = FILE_OR_DIRECTORY) Path given) {
        describe(BackupFile.read(fileAt(given)), true);
    }

    @Command(description = "Like 'cluster found', but the new cluster begins with the tables and grants of a backup.")
    void restore(
            @Parameters(paramLabel = "FILE|DIR", description = FILE_OR_DIRECTORY) Path given,
            @Option(names = "--config", required = true, paramLabel = "FILE", description = "With a new cluster id.")
                    Path configFile,
            @Mixin RestoreOptions options)
            throws IOException {
        Path file = fileAt(given);
        RestoreChoices choices = options.choicesFor(file);
        warnIfFromTheFuture(BackupFile.read(file).label());
        NodeConfig config = ConfigFile.read(configFile);
        long version = Restoring.found(config, file, choices);
        print(
                Map.of("version", version),
                ("Founded %s in cluster %s, at version %d. Found the other voters, start them all, and then run:"
                                + "\n\nfedcat backup check\n\nAny kept grant or key that was revoked after the backup works again. Revoke it anew.")
                        .formatted(config.member().name(), config.cluster(), version));
    }

    @Command(description = "After a restore, lift the quarantine of each table whose stores hold all that it names.")
    void check(
            @Parameters(paramLabel = "TABLE", arity = "0..*", description = "Default: all that are in quarantine.")
                    @Nullable
                    List<TableName> named,
            @Mixin LocationsOption locations) {
        Quarantine quarantine = quarantine(locations);
        List<StoreCheck> checks = new ArrayList<>();
        for (TableName table : named == null ? quarantine.tables() : named) {
            StoreCheck check = quarantine.checkAndLift(table);
            if (check.passed()) {
                changed();
                quarantine.markUnwrittenStores(table).forEach(this::note);
            }
            checks.add(check);
        }
        print(
                checks,
                checks.isEmpty()
                        ? "No table is in quarantine."
                        : checks.stream().map(BackupCommand::text).collect(joining("\n")));
        List<StoreCheck> failed =
                checks.stream().filter(check -> !check.passed()).toList();
        if (!failed.isEmpty()) {
            long left = failed.stream()
                    .filter(check -> quarantine.holds(check.table()))
                    .count();
            String count = left > 0
                    ? Text.count(left, "table") + " left in quarantine."
                    : Text.count(failed.size(), "table") + " did not pass.";
            boolean lacksData =
                    failed.stream().anyMatch(check -> !check.missing().isEmpty());
            boolean isUnchecked = !lacksData
                    && failed.stream().anyMatch(check -> !check.unchecked().isEmpty());
            boolean noticed = failed.stream().anyMatch(check -> !check.notices().isEmpty());
            throw ExitCode.FAILED.failure(count
                    + (noticed ? AFTER_A_NOTICE + "." : "")
                    + (lacksData ? WAYS_ON : "")
                    + (isUnchecked
                            ? " Bring back the stores that could not be checked, and run this again. If one is gone for good, relocate it, or run: fedcat backup accept TABLE --yes"
                            : ""));
        }
    }

    @Command(
            description =
                    "Lift a table's quarantine unchecked, and shut the catalog that was backed up out of its stores.")
    void accept(
            @Parameters(paramLabel = "TABLE") TableName table,
            @Option(names = "--yes", required = true, description = "Confirm that you accept what the check found.")
                    boolean unusedYes,
            @Mixin LocationsOption locations) {
        for (String unreached : quarantine(locations).accept(table)) {
            note("%s. Once it is back or relocated, run: fedcat backup check %s".formatted(unreached, table));
        }
        print(Map.of("table", table), "Lifted the quarantine of " + table + ". " + whatIsKept(table));
    }

    private Path fileAt(Path given) {
        Path file = RestoreOptions.fileAt(given);
        if (!file.equals(given)) {
            note("the newest backup there is " + file);
        }
        return file;
    }

    private Quarantine quarantine(LocationsOption locations) {
        return Quarantine.of(catalog(), locations.storeSettings(clientOptions()))
                .orElseThrow(() -> ExitCode.REFUSED.failure("this catalog was not restored from a backup"));
    }

    /** Only the operator can tell which clock is wrong. A refusal would make a sound backup useless. */
    private void warnIfFromTheFuture(Backup.Label label) {
        Instant taken = Instant.ofEpochMilli(label.takenAtMs());
        Instant now = Instant.now();
        if (taken.isAfter(now)) {
            note(("the backup says that it was taken at %s, and this machine says that it is now %s. If this"
                            + " machine is wrong, do not start the node: set the clock, empty data_dir and restore again.")
                    .formatted(taken, now));
        }
    }

    private static String text(StoreCheck check) {
        if (check.passed()) {
            return check.table() + ": its stores hold all of it. Workers may run. " + whatIsKept(check.table());
        }
        return check.table()
                + (check.missing().isEmpty() ? ": not taken over" : ": missing data")
                + Stream.of(check.notices(), check.conflicts(), check.missing(), check.unchecked())
                        .flatMap(List::stream)
                        .collect(joining("\n  ", "\n  ", ""));
    }

    private static String whatIsKept(TableName table) {
        return "To see the rows that came after the backup: fedcat backup export %1$s DIR. They are kept until: fedcat backup discard %1$s --yes"
                .formatted(table);
    }

    private void describe(Backup.Outline backup, boolean listsGrants) {
        Backup.Label label = backup.label();
        Summary summary = new Summary(
                label.cluster(),
                Instant.ofEpochMilli(label.takenAtMs()).toString(),
                label.version(),
                backup.tableCount(),
                backup.keyCount(),
                backup.grants());
        print(
                summary,
                "A backup of %s at version %d, with %s, taken at %s"
                                .formatted(
                                        summary.cluster(),
                                        summary.version(),
                                        Text.count(summary.tables(), "table"),
                                        summary.takenAt())
                        + (listsGrants
                                ? summary.grants().stream()
                                        .map(grant -> "\n  grant of " + grant)
                                        .collect(joining())
                                : ""));
    }
}
