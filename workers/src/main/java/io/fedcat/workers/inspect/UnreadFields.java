package io.fedcat.workers.inspect;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.FieldUse;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.report.Concern;
import io.fedcat.model.report.TableHealth;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.NewFields;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.propose.FieldWatch;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Looks through the records that one log has lately published, for fields that no column reads. An idle log costs it nothing. */
final class UnreadFields {
    private static final Logger LOG = LoggerFactory.getLogger(UnreadFields.class);

    private static final Duration EVERY = Duration.ofSeconds(5);
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    /** Of more than these, only the newest of each lane are read. */
    private static final long MOST_RECORDS = 10_000;

    private static final int MOST_KEPT = 100;
    private static final int MOST_NAMED = 8;

    private final Set<String> found = new TreeSet<>();
    private LaneVector seen = LaneVector.EMPTY;
    private long schemaId;
    private long dueAtNanos = System.nanoTime();

    Optional<Concern> observe(LogStore store, Table table, Source log) {
        if (log.newFields() != null && log.newFields().policy() == NewFields.Policy.IGNORE) {
            found.clear();
            return Optional.empty();
        }
        if (schemaId != table.schema().id() && !found.isEmpty()) {
            FieldUse use = new FieldUse(table, log);
            found.removeIf(path -> !use.stillLacks(path) || use.keepsRestOf(FieldUse.parentOf(path)));
        }
        schemaId = table.schema().id();
        if (!seen.equals(log.lanes().end()) && System.nanoTime() - dueAtNanos >= 0) {
            look(store, table, log);
            dueAtNanos = System.nanoTime() + EVERY.toNanos();
        }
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

    private void look(LogStore store, Table table, Source log) {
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
            return;
        }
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
        watch.unread().stream().limit(MOST_KEPT - found.size()).forEach(found::add);
    }
}
