package io.fedcat.stores.dead;

import io.fedcat.data.row.Origin;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * How far a table had numbered its own rows. A restored table goes on from there, so a later origin may name another row in each
 * history. A log's positions are its producers', and the same in all.
 *
 * @param byRowStores the ends of their lanes
 * @param logs the identities of those that had one
 * @param published the ends of the logs' lanes, unless an earlier release wrote this
 * @param produced how far the logs themselves had come at the takeover, if that is known
 */
public record IssuedOrigins(
        long byEdits,
        Map<String, LaneVector> byRowStores,
        @Omittable Map<String, String> logs,
        @Omittable Map<String, LaneVector> published,
        @Omittable Map<String, LaneVector> produced) {
    public static IssuedOrigins by(Table table) {

        Map<String, String> logs = new TreeMap<>();
        table.sources().stream()
                .filter(source -> source.kind() == SourceKind.LOG)
                .forEach(log -> Optional.ofNullable(log.lanes().identity())
                        .ifPresent(identity -> logs.put(log.name(), identity)));
        return new IssuedOrigins(
                table.edits().written(), endsOf(table, SourceKind.ROWS), logs, endsOf(table, SourceKind.LOG), Map.of());
    }

    public IssuedOrigins withProduced(Map<String, LaneVector> ends) {
        return new IssuedOrigins(byEdits, byRowStores, logs, published, ends);
    }

    public boolean wasInItsLog(Origin origin) {
        return isBelow(produced, origin).orElse(false);
    }

    private static Map<String, LaneVector> endsOf(Table table, SourceKind kind) {
        Map<String, LaneVector> ends = new TreeMap<>();
        table.sources().stream()
                .filter(source -> source.kind() == kind)
                .forEach(source -> ends.put(source.name(), source.lanes().end()));
        return ends;
    }

    /** Whether the table is known to have had the row, from any kind of source. */
    public boolean showed(Origin origin) {
        return has(origin).or(() -> isBelow(published, origin)).orElse(false);
    }

    /** It is empty for a log, and for a row store that the table did not have. */
    public Optional<Boolean> has(Origin origin) {
        return origin.source().equals(Edits.SOURCE)
                ? Optional.of(origin.position() < byEdits)
                : isBelow(byRowStores, origin);
    }

    private static Optional<Boolean> isBelow(Map<String, LaneVector> endsBySource, Origin origin) {
        return Optional.ofNullable(endsBySource.get(origin.source()))
                .map(ends -> origin.lane() < ends.size() && origin.position() < ends.get(origin.lane()));
    }
}
