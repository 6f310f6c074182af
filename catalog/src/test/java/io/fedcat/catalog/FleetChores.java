package io.fedcat.catalog;

import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import io.fedcat.catalog.snapshot.PartWriter;
import io.fedcat.model.Limits;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.report.TableList;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.TableName;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Times what a large catalog does besides commits. It is a program, not a test. Given a directory and a number of tables it writes
 * their snapshot there. Given only the directory it loads that, as a node that has just started does.
 */
final class FleetChores implements PartWriter.Sink {
    private static final OperatingSystemMXBean PROCESS =
            (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    private static final int REPEATS = 10_000;

    private final Path directory;
    private SnapshotLayout layout = SnapshotLayout.NONE;

    private interface Chore {
        void run() throws IOException;
    }

    private FleetChores(Path directory) {
        this.directory = directory;
    }

    public static void main(String[] arguments) throws IOException {
        FleetChores chores = new FleetChores(Files.createDirectories(Path.of(arguments[0])));
        if (arguments.length == 1) {
            time("loading", chores::load);
        } else {
            chores.run(new FleetCost(Integer.parseInt(arguments[1])));
        }
    }

    private void load() throws IOException {
        try (InputStream main = open("catalog")) {
            SnapshotLayout.read(
                    main, this::open, tasks -> tasks.parallelStream().forEach(Runnable::run));
        }
    }

    private void run(FleetCost fleet) throws IOException {
        time("the first snapshot", () -> write(fleet.catalog()));
        for (int round = 0; round < 3; round++) {
            fleet.commits();
            time("the next snapshot", () -> write(fleet.catalog()));
            System.out.printf("its main file: %d MB%n", Files.size(directory.resolve("catalog")) / 1_000_000);
        }
        time("a backup", () -> Backup.of(fleet.catalog(), "fleet", 0).write(OutputStream.nullOutputStream()));
        time("listing all tables", () -> list(fleet.catalog()));
        List<TableName> names =
                Stream.generate(fleet::quietName).distinct().limit(REPEATS).toList();
        time(
                "10,000 retention queries",
                () -> names.forEach(name ->
                        fleet.catalog().retentionSince(name, fleet.catalog().version())));
        time(
                "10,000 drops",
                () -> names.forEach(name -> fleet.send(Commit.of(
                        "admin",
                        new DropTable(
                                name,
                                requireNonNull(fleet.catalog().find(name))
                                        .schema()
                                        .id())))));
        time(
                "10,000 creations",
                () -> names.forEach(name -> fleet.send(Commit.of(
                        "admin",
                        new CreateTable(
                                name,
                                List.of(new ColumnSpec("id", ColumnType.parse("long"), true)),
                                List.of(SourceSpec.log("log", "/log", 4)))))));
    }

    private static void list(Catalog catalog) {
        TableList page = catalog.tables(null, null, Limits.PAGE_SIZE);
        while (page.more()) {
            page = catalog.tables(null, page.tables().get(Limits.PAGE_SIZE - 1).name(), Limits.PAGE_SIZE);
        }
    }

    private void write(Catalog catalog) throws IOException {
        try (OutputStream main = create("catalog")) {
            layout = layout.write(catalog, main, this);
        }
    }

    private InputStream open(String name) throws IOException {
        return new BufferedInputStream(Files.newInputStream(directory.resolve(name)));
    }

    @Override
    public boolean has(String name) {
        return Files.exists(directory.resolve(name));
    }

    @Override
    public OutputStream create(String name) throws IOException {
        return new BufferedOutputStream(Files.newOutputStream(directory.resolve(name)));
    }

    private static void time(String title, Chore chore) throws IOException {
        long began = System.nanoTime();
        long own = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long all = PROCESS.getProcessCpuTime();
        chore.run();
        System.out.printf(
                "%s: %.2f s, with %.2f s of this thread's processor and %.2f s of all threads'%n",
                title,
                (System.nanoTime() - began) / 1e9,
                (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - own) / 1e9,
                (PROCESS.getProcessCpuTime() - all) / 1e9);
    }
}
