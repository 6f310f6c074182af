package io.fedcat.server.health;

import io.fedcat.model.cluster.Member;
import io.fedcat.server.state.ReplicatedCatalog;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures this voter's {@link Strain}, and hands the lead over if that is far above the others'. It runs on the peer loop. */
public final class ProcessorWatch {
    private static final Logger LOG = LoggerFactory.getLogger(ProcessorWatch.class);

    /** A hand-over waits for the library's lock, and the peer loop must not. */
    private final Executor apart =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("fedcat-hand-over", true));

    private final ReplicatedCatalog machine;
    private final Consumer<Member> handOver;
    private final Strain strain = new Strain(System.nanoTime());
    private final SlowLeaderDetector detector = new SlowLeaderDetector();

    public ProcessorWatch(ReplicatedCatalog machine, Consumer<Member> handOver) {
        this.machine = machine;
        this.handOver = handOver;
    }

    int strainPercent() {
        return strain.percent();
    }

    /** @param others the strain of each other voter that could lead */
    void tick(Supplier<Map<Member, Integer>> others, int voters) {
        if (strain.tick(System.nanoTime(), machine.applyingNanos())) {
            detector.check(machine.leadership() != null, strain.percent(), others.get(), voters)
                    .ifPresent(this::giveWayTo);
        }
    }

    private void giveWayTo(Member successor) {
        LOG.warn(
                "This node hands the lead to {}, because it is paused or applying commits for {}% of the time, and a"
                        + " majority is far less so. Give it more processor time or heap",
                successor.name(), strain.percent());
        apart.execute(() -> handOver.accept(successor));
    }
}
