package io.fedcat.cli.backup;

import static java.util.stream.Collectors.joining;

import io.fedcat.catalog.Backup;
import io.fedcat.cli.support.CatalogCommand;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.Text;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.table.TableName;
import io.fedcat.server.raft.Restoring;
import io.fedcat.server.runtime.ConfigFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Back the catalog up while it serves, and found a new cluster from that.")
public final class BackupCommand extends CatalogCommand {
    /** What {@code --json} prints of a backup. */
    record Summary(String cluster, String takenAt, long version, int tables) {}

    @Command(description = "Write the newest version of the catalog to a file. The stores are not in it.")
    void create(
            @Parameters(paramLabel = "FILE") Path file,
            @Option(
                            names = "--pin",
                            paramLabel = "TIME",
                            description = "Have the stores keep what it names for this long. Default: as for any cut.")
                    @Nullable
                    Duration pin)
            throws IOException {
        if (pin != null) {
            save(new TakePin("backup-" + Instant.now().toEpochMilli(), null, user(), pin.toMillis()));
        }
        describe(BackupFile.write(file, catalog().cluster().backup().join()));
    }

    @Command(description = "Check that a file is a whole backup, and say of what.")
    void show(@Parameters(paramLabel = "FILE") Path file) {
        describe(BackupFile.read(file));
    }

    @Command(description = "Like 'cluster found', but the new cluster begins with the tables and grants of a backup.")
    void restore(
            @Parameters(paramLabel = "FILE") Path file,
            @Option(names = "--config", required = true, paramLabel = "FILE", description = "With a new cluster id.")
                    Path configFile,
            @Option(
                            names = "--keys",
                            paramLabel = "keep|drop",
                            description = "What becomes of its access keys. Needed if it has any.")
                    Restoring.@Nullable Keys keys)
            throws IOException {
        Backup backup = BackupFile.read(file);
        if (keys == null) {
            requireNoKeys(backup);
        }
        warnIfFromTheFuture(backup.label());
        NodeConfig config = ConfigFile.read(configFile);
        long version = Restoring.found(config, file, keys == null ? Restoring.Keys.KEEP : keys);
        print(
                Map.of("version", version),
                ("Founded %s in cluster %s, at version %d. Found the other voters, start them all, and then run:"
                                + "\n\nfedcat backup check\n\nAny grant or kept key that was revoked after the backup works again. Revoke it anew.")
                        .formatted(config.member().name(), config.cluster(), version));
    }

    @Command(description = "After a restore, lift the quarantine of each table whose stores hold all that it names.")
    void check(
            @Parameters(paramLabel = "TABLE", arity = "0..*", description = "Default: all that are in quarantine.")
                    @Nullable
                    List<TableName> named) {
        Quarantine quarantine = new Quarantine(catalog());
        List<StoreCheck> checks = new ArrayList<>();
        for (TableName table : named == null ? quarantine.tables() : named) {
            StoreCheck check = quarantine.check(table);
            if (check.passed()) {
                quarantine.lift(table);
            }
            checks.add(check);
        }
        print(
                checks,
                checks.isEmpty()
                        ? "No table is in quarantine."
                        : checks.stream().map(BackupCommand::text).collect(joining("\n")));
        long failed = checks.stream().filter(check -> !check.passed()).count();
        if (failed > 0) {
            throw ExitCode.FAILED.failure(
                    ("%s left in quarantine. Restore a later backup, or bring back the stores as they were."
                                    + " To go on without what is missing: fedcat backup accept TABLE --yes")
                            .formatted(Text.count(failed, "table")));
        }
    }

    @Command(description = "Lift a table's quarantine unchecked. Workers may then delete the only copy of its rows.")
    void accept(
            @Parameters(paramLabel = "TABLE") TableName table,
            @Option(names = "--yes", required = true, description = "Confirm that you accept that loss.")
                    boolean unusedYes) {
        new Quarantine(catalog()).lift(table);
        print(Map.of("table", table), "Lifted the quarantine of " + table);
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

    private static void requireNoKeys(Backup backup) {
        if (backup.keyCount() > 0) {
            throw ExitCode.USAGE.failure(
                    ("expected --keys keep or --keys drop; found neither. The backup holds %s, and any that was revoked after %s"
                                    + " would work again. The operator's key works either way.")
                            .formatted(
                                    Text.count(backup.keyCount(), "access key"),
                                    Instant.ofEpochMilli(backup.label().takenAtMs())));
        }
    }

    private static String text(StoreCheck check) {
        return check.passed()
                ? check.table() + ": its stores hold all of it. Workers may run."
                : check.table() + ": missing data\n  " + String.join("\n  ", check.missing());
    }

    private void describe(Backup backup) {
        Backup.Label label = backup.label();
        Summary summary = new Summary(
                label.cluster(),
                Instant.ofEpochMilli(label.takenAtMs()).toString(),
                label.version(),
                backup.tableCount());
        print(
                summary,
                "A backup of %s at version %d, with %s, taken at %s"
                        .formatted(
                                summary.cluster(),
                                summary.version(),
                                Text.count(summary.tables(), "table"),
                                summary.takenAt()));
    }
}
