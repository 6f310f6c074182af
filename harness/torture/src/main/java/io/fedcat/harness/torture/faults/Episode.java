package io.fedcat.harness.torture.faults;

import io.fedcat.harness.torture.history.Pace;
import io.fedcat.local.LocalNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Faults that overlap, and are healed together. It keeps them within what the promises rest on. */
final class Episode {
    /** What a fault has done, once it is fully in force. */
    record Blow(String detail, List<LocalNode> stranded) {
        static Optional<Blow> of(Object detail) {
            return stranding(List.of(), detail);
        }

        static Optional<Blow> stranding(List<LocalNode> stranded, Object detail) {
            return Optional.of(new Blow(detail.toString(), List.copyOf(stranded)));
        }
    }

    private final Set<Object> taken = new HashSet<>();
    private final List<Runnable> cures = new ArrayList<>();
    private final List<Runnable> trials = new ArrayList<>();
    private final Random random;

    Episode(Random random) {
        this.random = random;
    }

    Random random() {
        return random;
    }

    /** Reserves a process or the like, unless another fault of this episode has it. */
    boolean take(Object victim) {
        return taken.add(victim);
    }

    boolean isFree(Object victim) {
        return !taken.contains(victim);
    }

    /** Adds a step that is taken once all the faults are in force, and so counts towards their recorded length. */
    void beforeHealing(Runnable trial) {
        trials.add(trial);
    }

    void runTrials() {
        trials.forEach(Runnable::run);
    }

    void onHealing(Runnable cure) {
        cures.add(cure);
    }

    /** Until the healing. */
    void kill(List<LocalNode> nodes) {
        nodes.forEach(LocalNode::kill);
        nodes.forEach(node -> onHealing(node::start));
    }

    /** Until the healing. */
    void freeze(List<LocalNode> nodes) {
        nodes.forEach(LocalNode::freeze);
        nodes.forEach(node -> onHealing(node::thaw));
    }

    /** Deals a blow again and again, on a thread of its own, until the healing. */
    void repeat(String name, Consumer<Random> blow) {
        Random dice = new Random(random.nextLong());
        AtomicBoolean healing = new AtomicBoolean();
        Runnable blows = () -> {
            while (!healing.get()) {
                blow.accept(dice);
            }
        };
        CompletableFuture<Void> dealt = CompletableFuture.runAsync(blows, task -> new Thread(task, name).start());
        onHealing(() -> {
            healing.set(true);
            dealt.join();
        });
    }

    /** In no fixed order, and not quite at once. */
    void heal() {
        Collections.shuffle(cures, random);
        for (Runnable cure : cures) {
            cure.run();
            Pace.sleepUpTo(200, random);
        }
    }
}
