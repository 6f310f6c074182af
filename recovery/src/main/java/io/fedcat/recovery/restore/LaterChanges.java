package io.fedcat.recovery.restore;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.data.row.Stamp;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.Notices;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Signs in one store that a table was changed after its backup, so that it would mislead although no data is missing. */
record LaterChanges(Stores stores, Table table, Source source) {
    List<String> noticed() {
        if (source.showsAttachedTable()) {
            return List.of();
        }
        return new Notices(stores, table, source)
                .read().stream()
                        .filter(notice -> notice.outdates(table))
                        .map(notice ->
                                "'%s' has a notice from after the backup, which anyone who can write there may have left: \"%s\""
                                        .formatted(source.name(), notice.text()))
                        .toList();
    }

    /** A log's notices lie among its holds, and a table that has published has had one of those. */
    boolean mayHaveLostNotices() {
        return source.lanes().revision().size() > 0
                && stores.log(table, source).heldFrom(source.lanes().count()).isEmpty();
    }

    /** For a log whose notices are lost, or were not required. Only a stamp then says which columns a later record was written for. */
    Optional<String> unstamped() {
        LogStore log = stores.log(table, source);
        LaneVector ends = log.ends(source.lanes().count());
        LaneVector published = source.lanes().end().edit(ends.size()).build();
        for (int lane = 0; lane < ends.size(); lane++) {
            if (published.get(lane) < ends.get(lane)
                    && hasRecord(log, LaneRange.of(lane, published.get(lane), ends.get(lane)), false)) {
                return Optional.of(
                        ("lane %d of '%s' has later records that no ingest wrote, and this backup cannot tell whether a key of the log was"
                                        + " given to another column since. If none was, run: fedcat backup accept %s --yes")
                                .formatted(lane, source.name(), table.name()));
            }
        }
        return Optional.empty();
    }

    /** For a log of a table in quarantine, into which only another catalog can have ingested. */
    boolean wasIngestedSince(Instant time) {
        LogStore log = stores.log(table, source);
        LaneVector ends = log.ends(source.lanes().count());
        LaneVector published = source.lanes().end().edit(ends.size()).build();
        LaneVector first = log.firstPositions(ends.size());
        return IntStream.range(0, ends.size())
                .filter(lane -> Math.max(first.get(lane), published.get(lane)) < ends.get(lane))
                .mapToObj(lane -> LaneRange.of(lane, Math.max(first.get(lane), published.get(lane)), ends.get(lane)))
                .anyMatch(later -> hasRecord(log, later.onFrom(log.positionAt(later, time)), true));
    }

    private boolean hasRecord(LogStore log, LaneRange later, boolean ofAnIngest) {
        Projection stamps = Projection.ofStamp(table, source).asking((lane, position, why, raw) -> ofAnIngest);
        try (RowReader records = log.read(later, stamps)) {
            for (Row record = records.next(); record != null; record = records.next()) {
                if (ofAnIngest == (record.get(0) instanceof String text && new Stamp(text).isOf(table))) {
                    return true;
                }
            }
            return false;
        } catch (MisfitException notAnIngests) {
            return !ofAnIngest;
        }
    }
}
