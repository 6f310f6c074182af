package io.fedcat.demo.check;

import io.fedcat.demo.traffic.Ledger;
import io.fedcat.demo.traffic.ShipmentEvent;
import io.fedcat.demo.traffic.Shipments;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.table.LaneVector;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares one answer to {@code SELECT *} with the ledger, row by row and value by value.
 *
 * <p>It takes one thing from the query's cut: how far each partition of the log had been published. Exactly the events
 * below that must be in the answer, wherever they have been moved since. A correction or a new column must show if it
 * was confirmed before the cut was asked for, and must not if it was sent after the cut came.
 */
final class Audit {
    private final Ledger ledger;
    private final LaneVector published;
    private final long askedAt;
    private final long answeredAt;
    private final BitSet seen = new BitSet();

    Audit(Ledger ledger, LaneVector published, long askedAt, long answeredAt) {
        this.ledger = ledger;
        this.published = published;
        this.askedAt = askedAt;
        this.answeredAt = answeredAt;
    }

    /**
     * The first thing that is wrong with an answer, if any is.
     *
     * @param rows gives null after the last
     */
    Optional<String> firstMistake(List<String> columns, Supplier<@Nullable List<@Nullable Object>> rows) {
        if (!allowedColumns().contains(columns)) {
            return Optional.of("expected the columns %s; found %s"
                    .formatted(allowedColumns().get(0), columns));
        }
        for (List<@Nullable Object> row = rows.get(); row != null; row = rows.get()) {
            Optional<String> mistake = mistakeIn(row);
            if (mistake.isPresent()) {
                return mistake;
            }
        }
        long expected = LongStream.of(published.toArray()).sum();
        return seen.cardinality() == expected
                ? Optional.empty()
                : Optional.of("expected %d events; found %d%s".formatted(expected, seen.cardinality(), firstAbsent()));
    }

    private Optional<String> mistakeIn(List<@Nullable Object> row) {
        Optional<Ledger.Entry> entry = row.get(0) instanceof Long id ? ledger.find(id) : Optional.empty();
        if (entry.isEmpty() || !isPublished(entry.get())) {
            return Optional.of("found a row that was never published: " + row);
        }
        ShipmentEvent event = entry.get().event();
        if (seen.get((int) event.id())) {
            return Optional.of("found event %d twice".formatted(event.id()));
        }
        seen.set((int) event.id());
        List<ShipmentEvent> allowed = ledger.amendmentOf(event.id())
                .map(amendment -> allowed(event, amendment.corrected(), amendment.attempt()))
                .orElse(List.of(event));
        return allowed.stream().anyMatch(version -> version.values(row.size()).equals(row))
                ? Optional.empty()
                : Optional.of("expected %s; found %s".formatted(allowed.get(0).values(row.size()), row));
    }

    private List<List<String>> allowedColumns() {
        List<String> before = Shipments.COLUMNS.stream().map(ColumnSpec::name).toList();
        List<String> after = Stream.concat(before.stream(), Stream.of(Shipments.CARRIER.name()))
                .toList();
        return ledger.addedCarrier()
                .map(attempt -> allowed(before, after, attempt))
                .orElse(List.of(before));
    }

    private <T> List<T> allowed(T before, T after, Ledger.Attempt change) {
        if (change.wasConfirmedBefore(askedAt)) {
            return List.of(after);
        }
        return change.wasSentBefore(answeredAt) ? List.of(before, after) : List.of(before);
    }

    private boolean isPublished(Ledger.Entry entry) {
        return entry.position() < published.get(entry.event().partition());
    }

    private String firstAbsent() {
        return LongStream.range(0, ledger.size())
                .filter(id -> !seen.get((int) id)
                        && ledger.find(id).filter(this::isPublished).isPresent())
                .mapToObj(id -> ", and event " + id + " is among the missing")
                .findFirst()
                .orElse("");
    }
}
