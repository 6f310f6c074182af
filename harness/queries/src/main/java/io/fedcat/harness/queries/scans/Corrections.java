package io.fedcat.harness.queries.scans;

import io.fedcat.model.table.Table;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.Corrector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Corrects the weights of random rows of the row store, one at a time, and remembers which. */
final class Corrections {
    /** Each correction adds this much to a row's weight. */
    static final long ADDED_WEIGHT = 1_000_000;

    private final Corrector corrector;
    private final Events events;
    private final SplittableRandom random = new SplittableRandom();
    private final Set<Long> tried = new HashSet<>();
    private final List<Long> saved = new ArrayList<>();
    private @Nullable Long underWay;

    Corrections(WorkerContext context, Events events) {
        this.corrector = new Corrector(context, LiveTable.ROWS);
        this.events = events;
    }

    /** A correction that failed is repeated, since it may have been saved. */
    void correctOne(Table table) {
        long moved = Arrays.stream(table.source(LiveTable.ROWS).lanes().start().toArray())
                .sum();
        long id = begin(events.fileRows() + moved + random.nextLong(events.rowStoreRows()));
        if (id >= 0) {
            Correction correction = Correction.update(
                    Map.of("event_id", id), Map.of("weight_kg", (double) (Events.weight(id) + ADDED_WEIGHT)));
            end(id, corrector.apply(List.of(correction)).isEmpty());
        }
    }

    /** How many corrections every cut from now on must show. */
    synchronized int savedCount() {
        return saved.size();
    }

    /** The ids of all the rows that a cut may show as corrected by now, in the order of their corrections. */
    synchronized List<Long> possiblySaved() {
        return Stream.concat(saved.stream(), Stream.ofNullable(underWay)).toList();
    }

    private synchronized long begin(long candidate) {
        if (underWay == null && tried.add(candidate)) {
            underWay = candidate;
        }
        return underWay == null ? -1 : underWay;
    }

    private synchronized void end(long id, boolean found) {
        if (found) {
            saved.add(id);
        }
        underWay = null;
    }
}
