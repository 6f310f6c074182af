package io.fedcat.harness.simulation.machine;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/** All the choices of one history. */
public final class Dice {
    private final Random random;

    public Dice(long seed) {
        // Neighbouring seeds would give a Random much the same first draw.
        this.random = new Random(new SplittableRandom(seed).nextLong());
    }

    public boolean oneIn(int times) {
        return random.nextInt(times) == 0;
    }

    /** Both bounds are included. */
    public int between(int least, int most) {
        return least + random.nextInt(most - least + 1);
    }

    public Duration upTo(Duration longest) {
        return Duration.ofMillis(between(0, Math.toIntExact(longest.toMillis())));
    }

    /** @param choices in an order that is the same in every JVM */
    public <T> T pick(Collection<T> choices) {
        return List.copyOf(choices).get(random.nextInt(choices.size()));
    }

    @SafeVarargs
    public final <T> T oneOf(T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    /** Up to so many different ones. */
    public <T> List<T> some(Collection<T> choices, int most) {
        List<T> left = new ArrayList<>(choices);
        List<T> picked = new ArrayList<>();
        while (picked.size() < most && !left.isEmpty()) {
            picked.add(left.remove(random.nextInt(left.size())));
        }
        return picked;
    }
}
