package io.fedcat.harness.simulation.world;

import static java.util.Objects.requireNonNull;

import io.fedcat.client.FedcatClient;
import io.fedcat.harness.simulation.machine.Dice;
import io.fedcat.harness.simulation.machine.Fault;
import io.fedcat.harness.simulation.machine.Machine;
import io.fedcat.harness.simulation.machine.Network;
import io.fedcat.harness.simulation.machine.SimulatedProcess;
import io.fedcat.harness.simulation.machine.Trace;
import io.fedcat.harness.simulation.model.Column;
import io.fedcat.harness.simulation.model.Model;
import io.fedcat.harness.simulation.model.State;
import io.fedcat.local.memory.MemoryCatalog;
import io.fedcat.local.memory.MemoryNode;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import io.fedcat.server.raft.RestoreChoices;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One table over the three local stores, its catalog, its model, and the processes that work on it. */
public final class World implements AutoCloseable {
    public static final TableName TABLE = new TableName("sim", "events");
    public static final Duration CLAIM_TTL = Duration.ofSeconds(1);

    /** Every claim has expired by then, also one of a command that has no option for it. */
    public static final Duration LONGEST_CLAIM = Duration.ofSeconds(11);

    private static final List<String> FIRST_COLUMNS = List.of("i1", "s1", "n1");

    private record Cluster(MemoryCatalog catalog, Network network, Observer observer) {}

    private final Path dir;
    private final Dice dice;
    private final Trace trace;
    private final Machine machine;
    private final Duration retention;
    private final List<Fault> faults;
    private final boolean keyed;
    private final Model model;
    private final Damage damage = new Damage();
    private @Nullable Cluster cluster;
    private boolean isModelled = true;

    public World(long seed, Path dir, Trace trace) {
        this.dir = dir;
        this.keyed = seed < 0;
        this.model = new Model(Stream.concat(FIRST_COLUMNS.stream(), keyed ? Stream.of(Column.ORDER) : Stream.empty())
                .toList());
        this.dice = new Dice(seed);
        this.trace = trace;
        this.machine = new Machine(seed, dice, trace);
        // The longer one outlasts the grace for which the cache's files are kept.
        this.retention = dice.oneOf(Duration.ofSeconds(3), Duration.ofSeconds(3), Duration.ofMinutes(10));
        this.faults = dice.some(List.of(Fault.values()), dice.between(1, Fault.values().length));
    }

    /** Founds the catalog, and creates the table as a user would. */
    public void found() {
        serve(MemoryCatalog.empty(retention));
        log("a retention of %s s, and the faults %s".formatted(retention.toSeconds(), faults));
        List<String> columns = model.now().columns().stream()
                .map(Column::name)
                .map(name -> "{name: %s, type: '%s'}".formatted(name, Column.typeOf(name)))
                .toList();
        String plain = """
                table: %1$s
                columns: [{name: %2$s, type: long, key: true}, %3$s]
                sources:
                  - {name: log, kind: log, location: "%4$s/log", lanes: %5$s%7$s%8$s}
                  - {name: rows, kind: rows, location: "%4$s/rows", lanes: %6$s}
                  - {name: files, kind: files, location: "%4$s/files"}
                """.formatted(
                        TABLE,
                        Column.KEY,
                        String.join(", ", columns),
                        dir,
                        dice.between(1, 3),
                        dice.between(1, 2),
                        dice.oneIn(3) ? ", bad_records: set_aside" : "",
                        // Movers take every route all the same, so a front must not rely on it.
                        !keyed && dice.oneIn(2) ? ", move: {to: rows, leave: 2m, every: 30s}" : "");
        Path definition = write(
                "table.yaml",
                keyed
                        ? plain.replaceFirst(".*kind: rows.*\n", "")
                                + "upsert: {order_by: [%s]}".formatted(Column.ORDER)
                        : plain);
        operate("table create -f " + definition).require("creating the table");
    }

    /** Likewise, for a table without a key. The model cannot follow that, so the caller must judge what becomes of it. */
    public void foundWithoutAKey() {
        isModelled = false;
        serve(MemoryCatalog.empty(retention));
        Path definition = write("table.yaml", """
                table: %1$s
                columns: [{name: id, type: long}, {name: status, type: string}]
                sources:
                  - {name: log, kind: log, location: "%2$s/log", lanes: %3$s}
                  - {name: rows, kind: rows, location: "%2$s/rows", lanes: %4$s}
                  - {name: files, kind: files, location: "%2$s/files"}
                """.formatted(TABLE, dir, dice.between(1, 3), dice.between(1, 2)));
        operate("table create -f " + definition).require("creating the table");
    }

    /** Negative seeds play a keyed table, which has no row store. */
    public boolean isKeyed() {
        return keyed;
    }

    /** Ends every process and the catalog, and founds another from a backup. */
    public void restore(Path backup, State backedUp) {
        damage.catalogGoesBack();
        close();
        machine.runFor(Duration.ofSeconds(1));
        serve(MemoryCatalog.restore(backup, RestoreChoices.NONE, retention));
        model.restored(observer().version(), backedUp);
    }

    public MemoryCatalog copyOfCatalog() {
        return requireNonNull(cluster).catalog.copy();
    }

    /** Ends every process, and serves another catalog. The model no longer follows the commits, so the caller must judge what becomes of the table. */
    public void replaceCatalog(Supplier<MemoryCatalog> other) {
        isModelled = false;
        damage.catalogGoesBack();
        close();
        machine.runFor(Duration.ofSeconds(1));
        serve(other.get());
    }

    private void serve(MemoryCatalog catalog) {
        Network network = new Network(machine, dice, new MemoryNode(catalog), (commit, sender) -> {
            if (isModelled) {
                observer().saved(commit, sender);
            }
        });
        cluster = new Cluster(
                catalog,
                network,
                new Observer(this, FedcatClient.connect(network.url().toString())));
    }

    /** Starts a process, which runs in turns with the others. Every other one is in danger of one of this history's faults. */
    public SimulatedProcess start(String kind, Consumer<Job> work) {
        return start(kind, dice.oneIn(2) ? dice.pick(faults) : null, work);
    }

    private SimulatedProcess start(String kind, @Nullable Fault fate, Consumer<Job> work) {
        return machine.start(kind, fate, () -> {
            Job job = new Job(this);
            try {
                log("begins");
                work.accept(job);
                log("ends");
            } finally {
                machine.quietly(job::close);
            }
        });
    }

    /** Runs work to its end in a process that no fault befalls. The other processes go on beside it. */
    public <T> T complete(String kind, Function<Job, T> work) {
        List<T> result = new ArrayList<>();
        machine.runUntilEnded(start(kind, null, job -> result.add(work.apply(job))));
        return result.get(0);
    }

    /** Runs a command to its end, as {@link #complete} does. */
    public Job.Exit operate(String line) {
        return complete("operator", job -> job.command(line));
    }

    /** Likewise, but a first try may crash. It is for the commands that an operator may simply repeat. */
    public Job.Exit operateAfterCrash(String line) {
        if (faults.contains(Fault.CRASH) && dice.oneIn(3)) {
            List<Job.Exit> first = new ArrayList<>();
            machine.runUntilEnded(start("operator", Fault.CRASH, job -> first.add(job.command(line))));
            if (!first.isEmpty()) {
                return first.get(0);
            }
            machine.runFor(LONGEST_CLAIM);
        }
        return operate(line);
    }

    /** Checks the cuts that are still pinned. */
    public void lookBack() {
        machine.quietly(observer()::lookBack);
    }

    /** The name of the table's present source of that kind. */
    public String source(SourceKind kind) {
        return sourceOf(kind).name();
    }

    public Source sourceOf(SourceKind kind) {
        return machine.quietly(observer()::table).sources().stream()
                .filter(source -> source.kind() == kind)
                .findFirst()
                .orElseThrow();
    }

    public Path write(String name, String text) {
        try {
            return Files.writeString(dir.resolve(name), text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void log(String what) {
        machine.log(what);
    }

    String url() {
        return requireNonNull(cluster).network.url().toString();
    }

    public Observer observer() {
        return requireNonNull(cluster).observer;
    }

    public Path dir() {
        return dir;
    }

    public Dice dice() {
        return dice;
    }

    public Trace trace() {
        return trace;
    }

    public Machine machine() {
        return machine;
    }

    public Duration retention() {
        return retention;
    }

    public Model model() {
        return model;
    }

    public Damage damage() {
        return damage;
    }

    @Override
    public void close() {
        machine.killAll();
        if (cluster != null) {
            cluster.observer.close();
            cluster.network.close();
        }
    }
}
