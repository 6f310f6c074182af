package io.fedcat.harness.queries.tidewater;

import static java.util.Objects.requireNonNull;

import io.fedcat.harness.queries.rig.Crew;
import io.fedcat.local.Patience;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Times one engine's queries of the table that an {@link UpsertFeed} fills, and checks every answer. */
final class UpsertReader {
    interface Engine {
        List<? extends List<?>> query(String sql) throws IOException, InterruptedException;
    }

    private final UpsertFeed feed;
    private final Engine engine;
    private final List<String> wrong = new ArrayList<>();
    private final List<Duration> lookups = new ArrayList<>();
    private long checked;

    UpsertReader(UpsertFeed feed, Engine engine) {
        this.feed = feed;
        this.engine = engine;
    }

    long checked() {
        return checked;
    }

    List<String> wrong() {
        return wrong;
    }

    /** How long each query of the last {@link #chaseFor} took. */
    List<Duration> lookups() {
        return lookups;
    }

    void awaitEachKey() {
        IntStream.range(0, UpsertLane.COUNT)
                .forEach(lane -> chase(new UpsertFeed.Acknowledged(lane, feed.keysPerLane() - 1, System.nanoTime())));
    }

    /** A chase that lasts long stands for all the upserts of that time, so it counts once for each tenth of a second. */
    List<Duration> chaseFor(int seconds) {
        lookups.clear();
        List<Duration> times = new ArrayList<>();
        for (long began = System.nanoTime(); Crew.since(began).toSeconds() < seconds; ) {
            Duration time = chase(feed.nextAcknowledged());
            times.addAll(Collections.nCopies(1 + (int) (time.toMillis() / 100), time));
        }
        return times;
    }

    /** Asks for a record's key until the answer has that record or a later one. */
    Duration chase(UpsertFeed.Acknowledged record) {
        UpsertLane lane = feed.lane(record.lane());
        long id = lane.idAt(record.position());
        boolean isNew = record.position() < feed.keysPerLane();
        boolean shown = Patience.until(UpsertFeed.GIVE_UP, () -> {
            long began = System.nanoTime();
            List<long[]> rows = ask("SELECT seq FROM shop.orders WHERE id = " + id);
            lookups.add(Crew.since(began));
            if (rows.size() == 1 ? lane.idAt(rows.get(0)[0]) != id : !(isNew && rows.isEmpty())) {
                wrong.add("expected one of the records of key %s; found %s"
                        .formatted(id, Arrays.deepToString(rows.toArray())));
            }
            return rows.stream().anyMatch(row -> row[0] >= record.position());
        });
        if (!shown) {
            throw new IllegalStateException(
                    "expected an answer to show %s; found none in %s".formatted(record, UpsertFeed.GIVE_UP));
        }
        return Crew.since(record.atNanos());
    }

    Duration scan() {
        long began = System.nanoTime();
        List<long[]> rows =
                ask("SELECT id %% %s, max(seq), count(*), CAST(sum(seq) AS bigint) FROM shop.orders GROUP BY 1"
                        .formatted(UpsertLane.COUNT));
        if (rows.size() != UpsertLane.COUNT
                || !rows.stream().allMatch(row -> feed.lane((int) row[0]).leaves(row[1], row[2], row[3]))) {
            wrong.add("expected each key's latest record; found " + Arrays.deepToString(rows.toArray()));
        }
        return Crew.since(began);
    }

    private List<long[]> ask(String query) {
        try {
            checked++;
            return engine.query(query).stream()
                    .map(row -> row.stream()
                            .mapToLong(value -> ((Number) requireNonNull(value)).longValue())
                            .toArray())
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }
}
