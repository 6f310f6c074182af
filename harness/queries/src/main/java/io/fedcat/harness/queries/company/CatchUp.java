package io.fedcat.harness.queries.company;

import io.fedcat.client.FedcatClient;
import io.fedcat.harness.queries.rig.Crew;
import io.fedcat.model.table.LaneVector;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How long it took until tables showed what Kafka had acknowledged.
 *
 * @param behind how many of them still did not when the patience ended
 */
record CatchUp(String after, double seconds, int tables, int behind) {
    private static final int CUTS_AT_ONCE = 256;
    private static final long PAUSE_MS = 200;

    /** Sends an event to each table, and waits until their cuts have those. The time counts from {@code sinceNanos}. */
    static CatchUp of(
            String after,
            long sinceNanos,
            List<Topic> topics,
            Producers producers,
            FedcatClient catalog,
            Duration patience)
            throws InterruptedException {
        Map<Topic, LaneVector> wanted = new ConcurrentHashMap<>();
        topics.forEach(topic -> producers.send(topic, event -> wanted.put(topic, topic.acknowledged())));
        List<Topic> behind = topics;
        while (!behind.isEmpty() && Crew.since(sinceNanos).compareTo(patience) < 0) {
            Thread.sleep(PAUSE_MS);
            behind = stillBehind(behind, wanted, catalog, sinceNanos + patience.toNanos());
        }
        return new CatchUp(after, Crew.since(sinceNanos).toMillis() / 1000.0, topics.size(), behind.size());
    }

    private static List<Topic> stillBehind(
            List<Topic> topics, Map<Topic, LaneVector> wanted, FedcatClient catalog, long untilNanos) {
        Set<Topic> fresh = ConcurrentHashMap.newKeySet();
        for (int from = 0; from < topics.size() && System.nanoTime() - untilNanos < 0; from += CUTS_AT_ONCE) {
            CompletableFuture.allOf(topics.subList(from, Math.min(topics.size(), from + CUTS_AT_ONCE)).stream()
                            .map(topic -> catalog.cut(topic.table).handle((cut, failure) -> {
                                LaneVector ends = wanted.get(topic);
                                return failure == null
                                        && ends != null
                                        && Readers.endsOf(cut.table()).hasReached(ends)
                                        && fresh.add(topic);
                            }))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        }
        return topics.stream()
                .filter(topic -> !fresh.contains(topic) && !topic.isDeleted)
                .toList();
    }
}
