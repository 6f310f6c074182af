package io.fedcat.engines.flight.server;

import io.fedcat.engines.flight.link.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The server's runners: one for each slot at most, and a spare, since a start takes seconds. A runner that has served one credential
 * never serves another, so no fault in DuckDB or in Arrow can show a caller what it may not read.
 */
final class Runners implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Runners.class);
    private static final Duration MAX_IDLE = Duration.ofMinutes(10);
    private static final long LOOK_AGAIN_MS = 50;

    private record Idle(String credential, Runner runner) {}

    private record Waiter(String credential, Thread thread) {}

    private final RunnerCommand command;
    private final int slots;
    private final int crowd;

    /** The most recently used comes first. */
    private final Deque<Idle> idle = new ArrayDeque<>();

    /** With the credential that each serves. */
    private final Map<Runner, String> busy = new HashMap<>();

    /** Those among the busy ones that serve no call. */
    private final Set<Runner> rehearsing = new HashSet<>();

    private final Map<String, Rehearsal> rehearsals = new HashMap<>();

    /** Each call that waits for one of its credential's runners, in the order of arrival. */
    private final List<Waiter> waiting = new ArrayList<>();

    private @Nullable Runner spare;
    private boolean closed;

    Runners(RunnerCommand command, int slots) throws IOException {
        this.command = command;
        this.slots = slots;
        this.crowd = command.limits().threadShare().fromQueries();
        this.spare = new Runner(command);
    }

    synchronized void awaitSpare() throws IOException {
        if (spare != null) {
            spare.link();
        }
    }

    /**
     * The caller must hold a slot, and then {@link #giveBack} or {@link #discard} the runner, which may still be starting. If all the
     * credential's runners are busy, it waits for the first of them, or for a new one that has had its {@link Rehearsal}.
     *
     * @return nothing if the call has ended meanwhile
     */
    synchronized Optional<Runner> take(String credential, BooleanSupplier hasEnded)
            throws IOException, InterruptedException {
        Waiter waiter = new Waiter(credential, Thread.currentThread());
        waiting.add(waiter);
        try {
            while (!hasEnded.getAsBoolean()) {
                if (closed) {
                    throw new IOException("the server is stopping");
                }
                int place = waiting.stream()
                        .filter(other -> other.credential().equals(credential))
                        .toList()
                        .indexOf(waiter);
                Runner runner = place == 0 ? takeIdle(credential) : null;
                if (runner != null) {
                    busy.put(runner, credential);
                    return Optional.of(runner);
                }
                if (comingFor(credential) <= place) {
                    Rehearsal rehearsal = rehearsals.getOrDefault(credential, Rehearsal.NONE);
                    if (!makeRoom(credential)) {
                        // A rehearsal is being ended.
                        wait(LOOK_AGAIN_MS);
                        continue;
                    }
                    boolean hasOthers = busy.containsValue(credential);
                    Runner fresh = takeSpare();
                    busy.put(fresh, credential);
                    if (!hasOthers || rehearsal.queries().isEmpty()) {
                        return Optional.of(fresh);
                    }
                    rehearse(credential, fresh, rehearsal);
                }
                wait(LOOK_AGAIN_MS);
            }
            return Optional.empty();
        } finally {
            waiting.remove(waiter);
            notifyAll();
        }
    }

    synchronized boolean areCrowded() {
        return busy.size() - rehearsing.size() >= crowd;
    }

    synchronized void noteSuccess(String credential, Request request, Duration took) {
        rehearsals.put(
                credential, rehearsals.getOrDefault(credential, Rehearsal.NONE).after(request, took));
    }

    synchronized void giveBack(String credential, Runner runner) {
        busy.remove(runner);
        rehearsing.remove(runner);
        runner.killIn(closed ? Duration.ZERO : MAX_IDLE);
        idle.addFirst(new Idle(credential, runner));
        notifyAll();
    }

    /** Returns once the runner is gone, so that its slot is not free before its memory is. */
    void discard(Runner runner) {
        runner.kill();
        synchronized (this) {
            String credential = busy.remove(runner);
            if (rehearsing.remove(runner)) {
                // Or those that wait could have one after another fail.
                rehearsals.remove(credential);
            }
            notifyAll();
        }
    }

    @Override
    public void close() {
        List<Runner> all = new ArrayList<>();
        synchronized (this) {
            closed = true;
            all.addAll(busy.keySet());
            idle.forEach(each -> all.add(each.runner()));
            if (spare != null) {
                all.add(spare);
            }
        }
        all.forEach(runner -> runner.killIn(Duration.ZERO));
        all.forEach(Runner::kill);
    }

    /** How many runners will be free for this credential, whatever its running calls do. */
    private long comingFor(String credential) {
        return rehearsing.stream()
                        .filter(runner -> credential.equals(busy.get(runner)))
                        .count()
                + idle.stream()
                        .filter(each -> each.credential().equals(credential))
                        .count();
    }

    /** Returns whether there is room for one more runner. If not, another credential's rehearsal has it, and must give way. */
    private boolean makeRoom(String credential) {
        for (Idle each : (Iterable<Idle>) new ArrayDeque<>(idle)::descendingIterator) {
            if (idle.size() + busy.size() >= slots && !each.credential().equals(credential)) {
                idle.remove(each);
                each.runner().killIn(Duration.ZERO);
            }
        }
        rehearsals.keySet().removeIf(each -> !busy.containsValue(each) && comingFor(each) == 0);
        if (idle.size() + busy.size() < slots) {
            return true;
        }
        rehearsing.stream()
                .filter(runner -> !credential.equals(busy.get(runner)))
                .findAny()
                .ifPresent(runner -> runner.killIn(Duration.ZERO));
        return false;
    }

    private void rehearse(String credential, Runner runner, Rehearsal rehearsal) {
        rehearsing.add(runner);
        Thread thread = new Thread(
                () -> {
                    if (rehearsal.playIn(runner)) {
                        giveBack(credential, runner);
                    } else {
                        discard(runner);
                    }
                },
                "sql-rehearsal");
        thread.setDaemon(true);
        thread.start();
    }

    private @Nullable Runner takeIdle(String credential) {
        for (Idle each : List.copyOf(idle)) {
            boolean own = each.credential().equals(credential);
            if (own) {
                each.runner().reprieve();
            }
            if (!each.runner().isFit()) {
                idle.remove(each);
                each.runner().killIn(Duration.ZERO);
            } else if (own) {
                idle.remove(each);
                return each.runner();
            }
        }
        return null;
    }

    private Runner takeSpare() throws IOException {
        if (spare != null && !spare.isFit()) {
            spare.killIn(Duration.ZERO);
            spare = null;
        }
        Runner taken = spare != null ? spare : new Runner(command);
        try {
            spare = new Runner(command);
        } catch (IOException e) {
            spare = null;
            LOG.warn("Could not start a spare runner", e);
        }
        return taken;
    }
}
