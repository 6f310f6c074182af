package io.fedcat.workers.inspect;

import io.fedcat.model.table.LaneVector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Measures how far a bound is behind the positions that it should have reached. It remembers when it saw each goal, because
 * the records' own timestamps are the producers', and may be days old on arrival.
 */
public final class Backlog {
    private static final int MAX_GOALS = 16;

    private record Goal(LaneVector positions, long seenAtMs) {}

    /** Those that have not been reached, the oldest first. */
    private final List<Goal> goals = new ArrayList<>();

    /** Notes a new goal, and returns the age of the oldest goal that has not been reached. That is a lower bound of the lag. */
    public long lagMs(LaneVector reached, LaneVector goal, long nowMs) {
        goals.add(new Goal(goal, nowMs));
        goals.removeIf(each -> distance(reached, each.positions) == 0);
        if (goals.size() > MAX_GOALS) {
            forgetMostCrowded();
        }
        return goals.isEmpty() ? 0 : nowMs - goals.get(0).seenAtMs;
    }

    /** Whether a goal has not been reached. */
    boolean isOpen() {
        return !goals.isEmpty();
    }

    /** How many positions lie between a bound and a goal. The goal may have lanes that the bound lacks. */
    public static long distance(LaneVector reached, LaneVector goal) {
        return IntStream.range(0, goal.size())
                .mapToLong(lane -> Math.max(0, goal.get(lane) - (lane < reached.size() ? reached.get(lane) : 0)))
                .sum();
    }

    /** The remaining goals stay evenly spread in time, however long the backlog lasts. */
    private void forgetMostCrowded() {
        int crowded = IntStream.range(1, goals.size() - 1)
                .boxed()
                .min(Comparator.comparingLong(i -> goals.get(i + 1).seenAtMs - goals.get(i - 1).seenAtMs))
                .orElseThrow();
        goals.remove(crowded);
    }
}
