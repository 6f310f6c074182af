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

    void onHealing(Runnable cure) {
        cures.add(cure);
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
