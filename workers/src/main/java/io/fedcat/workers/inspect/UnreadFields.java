package io.fedcat.workers.inspect;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.BatchReader;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.report.Concern;
import io.fedcat.model.report.TableHealth;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.propose.FieldWatch;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.move.NotedFields;
import io.fedcat.workers.turn.UnknownOutcomeException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names the fields of one log that no column reads. Movers note those of every record that leaves. To name a common field sooner, it
 * samples the newest records. An idle log costs it nothing.
 */
final class UnreadFields {
    private static final Logger LOG = LoggerFactory.getLogger(UnreadFields.class);

    static final Duration EVERY = Duration.ofSeconds(10);
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    /** Of more than these, only the newest of each lane are read. */
    private static final long MOST_RECORDS = 200;

    private static final int MOST_NAMED = 8;

    private final WorkerContext context;
    private Set<String> found = Set.of();
    private LaneVector seen = LaneVector.EMPTY;

    // As of when the note was last read.
    private LaneVector start = LaneVector.EMPTY;
    private long schemaId;

    private boolean isBehind;

    private long dueAtNanos = System.nanoTime();

    UnreadFields(WorkerContext context) {
        this.context = context;
    }

    Optional<Concern> observe(LogStore store, Table table, Source log) {
        boolean looks = log.reportsFields() && !seen.equals(log.lanes().end()) && System.nanoTime() - dueAtNanos >= 0;
        Set<String> sampled = looks ? sample(store, table, log) : Set.of();
        if (schemaId != table.schema().id() || !start.equals(log.lanes().start()) || !found.containsAll(sampled)) {
            update(table, log, sampled);
        }
        isBehind = schemaId != table.schema().id()
                || (log.reportsFields() && !seen.equals(log.lanes().end()));
        return found.isEmpty()
                ? Optional.empty()
                : Optional.of(Concern.of(
                        TableHealth.Status.INCOMPLETE,
                        "The producers of '%s' send fields that no column reads: %s%s. Add columns for them, or run 'fedcat table new-fields %s' with 'ignore' or --known"
                                .formatted(
                                        log.name(),
                                        found.stream()
                                                .limit(MOST_NAMED)
                                                .map("%.80s"::formatted)
                                                .collect(Collectors.joining(", ")),
                                        found.size() > MOST_NAMED ? " and more" : "",
                                        table.name())));
    }

    /** Whether the last round left a sample or the note for a later one. */
    boolean isBehind() {
        return isBehind;
    }

    private void update(Table table, Source log, Set<String> sampled) {
        try {
            found = NotedFields.update(context, table, log, sampled);
            schemaId = table.schema().id();
            start = log.lanes().start();
        } catch (CatalogException | UnknownOutcomeException e) {
            // As in quarantine. The next round tries again.
            LOG.debug("could not update the note of the unread fields of '{}'", log.name(), e);
        }
    }

    private Set<String> sample(LogStore store, Table table, Source log) {
        List<LaneRange> grown = Inspector.ranges(log)
                .map(shown -> new LaneRange(
                        shown.lane(),
                        shown.lane() < seen.size() ? Math.min(seen.get(shown.lane()), shown.to()) : shown.from(),
                        shown.to(),
                        shown.revision()))
                .filter(range -> range.length() > 0)
                .toList();
        seen = log.lanes().end();
        if (grown.isEmpty()) {
            return Set.of();
        }
        dueAtNanos = System.nanoTime() + EVERY.toNanos();
        double share = (double) MOST_RECORDS
                / grown.stream().mapToLong(LaneRange::length).sum();
        List<LaneRange> newest = grown.stream()
                .map(range -> new LaneRange(
                        range.lane(),
                        range.to() - Math.min(range.length(), 2 + (long) (share * range.length())),
                        range.to(),
                        range.revision()))
                .toList();
        FieldWatch watch = new FieldWatch(table, log, true);
        try {
            Function<LaneRange, BatchReader> read = store.prefetch(newest, watch.columns());
            long endNanos = System.nanoTime() + PATIENCE.toNanos();
            newest.stream()
                    .takeWhile(range -> System.nanoTime() - endNanos < 0)
                    .forEach(range -> watch.read(read.apply(range)));
        } catch (StoreException e) {
            // The workers that need these records report it.
            LOG.debug("could not look for new fields in '{}'", log.name(), e);
        }
        return watch.unread();
    }
}
