package io.fedcat.harness.torture.workload;

import java.util.List;
import java.util.Random;

/** Random choices. */
public final class Dice {
    private Dice() {}

    public static <T> T any(List<T> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
    }

    public static boolean oneIn(int chances, Random random) {
        return random.nextInt(chances) == 0;
    }
}
