package io.fedcat.cli.cluster;

import io.fedcat.cli.query.IcebergRestCommand;
import io.fedcat.cli.security.SecurityCommand;
import io.fedcat.cli.support.CatalogCommand;
import io.fedcat.cli.table.FormerStoreDirectories;
import io.fedcat.local.LocalCluster;
import io.fedcat.stores.location.AllowedLocations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;

@Command(
        name = "up",
        description = {
            "Start everything on this machine: a catalog, workers, a SQL server and an Iceberg REST catalog.",
            "It starts whatever is not running yet. 'cluster down' stops them all."
        })
public final class UpCommand extends CatalogCommand implements Runnable {
    @Mixin
    ClusterCommand.Local local = new ClusterCommand.Local();

    @Mixin
    Founding founding = new Founding();

    // As the SQL server's own option of this name, which says why it is off.
    @Option(
            names = "--unconfined-runners",
            description = "Passed to the SQL server. With --secured, a system without Linux's namespaces needs it.")
    boolean unconfined;

    @ParentCommand
    Object fedcat;

    @Override
    public void run() {
        Set<Service> services = EnumSet.allOf(Service.class);
        if (founding.backup != null) {
            // Movers would copy the log's later records before their columns have been added again.
            services.remove(Service.WORKERS);
        }
        LocalCluster cluster = founding.backingUpTo(local.dir.resolve("backups"))
                .bringUp(local.dir, running -> Service.startAll(running, fedcat.getClass(), services, unconfined));
        if (founding.backup != null) {
            FormerStoreDirectories.noteIn(cluster.dir().resolve("stores"), founding.backup);
            note(
                    "the workers are not started. Run 'fedcat backup check', repeat the changes of definitions that came after the backup, and then run 'fedcat up' without --restore");
        }
        ClusterReport report = ClusterReport.of(cluster);
        Map<String, String> variables = new LinkedHashMap<>();
        variables.put("FEDCAT_URL", cluster.catalogUrlWithoutOutsiders());
        variables.put("FEDCAT_SQL_URL", String.valueOf(report.sqlUrl()));
        variables.put("FEDCAT_STORE_DIR", cluster.dir().resolve("stores").toString());
        cluster.keyring().ifPresent(keyring -> {
            variables.putAll(keyring.environment());
            variables.put(
                    AllowedLocations.FILE_VARIABLE, LocationsFile.of(cluster).toString());
        });
        String exports = SecurityCommand.exports(variables);
        Path file = save(cluster.dir().resolve("env"), exports);
        String locations = cluster.keyring().isEmpty()
                ? ""
                : "The services and your shell's commands open only the locations in %s, which they read when they start.\n"
                        .formatted(LocationsFile.of(cluster));
        print(
                report,
                "%s\n\n%s\n%sThe console is at %s. To use it all from a shell, run '. %s', which sets:\n\n%s"
                        .formatted(
                                report.text(),
                                IcebergRestCommand.SPARK_SETTING,
                                locations,
                                cluster.node(0).url(),
                                file,
                                exports));
    }

    private static Path save(Path file, String exports) {
        try {
            return Files.writeString(file, exports + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
