package io.fedcat.harness.torture.workload;

import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Recorder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Threads that each repeat one step until the crew is closed. */
public final class Crew implements AutoCloseable {
    private final Recorder recorder;
    private final long seed;
    private final List<CompletableFuture<Void>> members = new ArrayList<>();
    private volatile boolean closed;

    public Crew(Recorder recorder, long seed) {
        this.recorder = recorder;
        this.seed = seed;
    }

    /** A step that throws fails the run, so that no part of the load can go missing unnoticed. */
    public void hire(String name, Duration pause, Consumer<Random> step) {
        Random random = new Random(new SplittableRandom(seed ^ name.hashCode()).nextLong());
        Runnable work = () -> {
            try {
                while (!closed) {
                    step.accept(random);
                    Pace.sleep(pause);
                }
            } catch (RuntimeException e) {
                recorder.recordUnmet(
                        Promise.SCENARIO,
                        name + " to keep working; found " + e + " at " + Arrays.toString(e.getStackTrace()));
            }
        };
        members.add(CompletableFuture.runAsync(work, task -> new Thread(task, name).start()));
    }

    @Override
    public void close() {
        closed = true;
        members.forEach(CompletableFuture::join);
    }
}
