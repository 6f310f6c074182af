package io.fedcat.stores.kafka;

import java.time.Duration;

/**
 * How often a {@link Watcher} asks about its topics. A few are looked at in every tick. With thousands it slows down, within limits
 * that keep an event less than a second from its publish.
 *
 * @param busy how many topics have grown within a second. Each look at one causes a commit.
 * @param live how many others have grown within minutes
 */
record WatchPace(int busy, int live, int idle) {
    private static final int COMMITS_IN_A_TICK = 150;
    private static final int LOOKS_IN_A_TICK = 1000;
    private static final int MOST_TICKS_APART = 3;
    private static final int MOST_TICKS_APART_IF_IDLE = 7;

    private static final int SHAPES_A_SECOND = 2000;
    private static final int SETTINGS_A_SECOND = 200;

    int ticksApart(TopicWatch.Heat heat) {
        int ofLive = Math.min(MOST_TICKS_APART, 1 + Math.max(busy / COMMITS_IN_A_TICK, live / LOOKS_IN_A_TICK));
        return heat == TopicWatch.Heat.IDLE
                ? Math.min(MOST_TICKS_APART_IF_IDLE, Math.max(ofLive, 1 + idle / LOOKS_IN_A_TICK))
                : ofLive;
    }

    Duration shapeEvery() {
        return sweep(SHAPES_A_SECOND, 15);
    }

    Duration settingsEvery() {
        return sweep(SETTINGS_A_SECOND, 45);
    }

    private Duration sweep(int topicsASecond, int mostSeconds) {
        return Duration.ofSeconds(Math.min(mostSeconds, 1 + (busy + live + idle) / topicsASecond));
    }
}
