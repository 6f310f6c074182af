package io.fedcat.recovery.purge;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Tells for how long each of a purge's rounds has met the same state. */
final class Stalls {
    private final Map<String, Long> firstMetNanos = new HashMap<>();
    private final Set<String> metInThisRound = new HashSet<>();

    boolean hasLasted(String state, Duration time) {
        metInThisRound.add(state);
        long since = firstMetNanos.computeIfAbsent(state, first -> System.nanoTime());
        return Duration.ofNanos(System.nanoTime() - since).compareTo(time) > 0;
    }

    void endRound() {
        firstMetNanos.keySet().retainAll(metInThisRound);
        metInThisRound.clear();
    }
}
