package io.fedcat.harness.simulation.world;

import static java.util.Objects.requireNonNull;

import io.fedcat.cli.Fedcat;
import io.fedcat.client.FedcatClient;
import io.fedcat.data.error.FencedException;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.harness.simulation.machine.Machine;
import io.fedcat.harness.simulation.machine.Point;
import io.fedcat.harness.simulation.machine.SimulatedProcess;
import io.fedcat.harness.simulation.model.Violation;
import io.fedcat.model.error.CatalogException;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Event;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.turn.UnknownOutcomeException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletionException;

/** What the code of one process is given: a client and stores of its own, and the commands. */
public final class Job implements AutoCloseable {
    /** What a command gave. */
    public record Exit(int code, String out, String err) {
        public boolean succeeded() {
            return code == 0;
        }

        public Exit require(String what) {
            if (code != 0) {
                throw new Violation("%s should succeed; it said: %s%s".formatted(what, out, err));
            }
            return this;
        }
    }

    private static final Set<Step> BRINKS = EnumSet.of(Step.COPIED, Step.STAGED, Step.SURVEYED);

    private final World world;
    private final SimulatedProcess process;
    private final FedcatClient client;
    private final Stores stores = new Stores();
    private final int damageMark;
    private boolean mayFindDataGone;
    private long attemptBeganAtNanos = Machine.nanoTime();

    Job(World world) {
        this.world = world;
        this.process = requireNonNull(world.machine().running());
        this.client = FedcatClient.connect(world.url());
        this.damageMark = world.damage().mark();
    }

    public SimulatedProcess process() {
        return process;
    }

    public FedcatClient client() {
        return client;
    }

    public Stores stores() {
        return stores;
    }

    public WorkerContext context() {
        return WorkerContext.of(client, stores, World.TABLE, process.toString())
                .withClaimTtl(World.CLAIM_TTL)
                .withPatience(World.CLAIM_TTL.multipliedBy(2))
                .withListener(this::note);
    }

    /** For work on versions that no pin holds. */
    public void expectDataToGo() {
        mayFindDataGone = true;
    }

    public void sleep(Duration time) {
        world.machine().sleep(time);
    }

    /** Whether the stores have kept all that they were given while it ran. Only then does its word count. */
    public boolean hasHadSoundStores() {
        return !world.damage().hasBeenSince(damageMark);
    }

    /** Runs {@code fedcat} with these words, among which {@code @} stands for the table. */
    public Exit command(String line) {
        world.log("fedcat " + line.replace(world.dir() + "/", ""));
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        String words = "--catalog " + world.url() + " " + line.replace(" @", " " + World.TABLE);
        int code = Fedcat.run(new PrintWriter(out), new PrintWriter(err), words.split(" ", -1));
        world.machine().requireAlive();
        world.log("exit " + code);
        world.trace().remark(out.toString() + err);
        return new Exit(code, out.toString(), err.toString());
    }

    /** Returns whether the work succeeded. It may fail only for a reason that the product knows, and a store only with cause. */
    public boolean attempt(Runnable work) {
        attemptBeganAtNanos = Machine.nanoTime();
        try {
            work.run();
        } catch (RuntimeException e) {
            world.machine().requireAlive();
            judge(e);
            return false;
        }
        world.machine().requireAlive();
        return true;
    }

    private void note(Event event) {
        if (process.wasKilled()) {
            return;
        }
        world.trace().remark(event.toString());
        if (event.step() == Step.FAILED && event.cause() != null) {
            judge(event.cause());
        } else if (BRINKS.contains(event.step())) {
            world.machine().reach(Point.BRINK, "once " + event.step());
        }
    }

    private void judge(Throwable thrown) {
        Throwable failure =
                thrown instanceof CompletionException && thrown.getCause() != null ? thrown.getCause() : thrown;
        world.log("failed: " + failure.getClass().getSimpleName());
        world.trace().remark(failure.toString());
        boolean hasCause = process.wasHarmed()
                || (mayFindDataGone && failure instanceof MissingDataException)
                || !hasHadSoundStores()
                || Machine.nanoTime() - attemptBeganAtNanos > world.retention().toNanos();
        if (!(failure instanceof CatalogException
                || failure instanceof UnknownOutcomeException
                || failure instanceof FencedException
                || (hasCause && (failure instanceof StoreException || failure instanceof UncheckedIOException)))) {
            world.machine().fail(new Violation(process + " failed without cause", failure));
        }
    }

    @Override
    public void close() {
        client.close();
        stores.close();
    }
}
