package io.fedcat.engines.restore;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Notices;
import io.fedcat.stores.Stores;
import io.fedcat.stores.error.MisfitException;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import io.fedcat.stores.row.Stamp;
import java.util.List;
import java.util.Optional;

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

    /** For a log of a catalog that required no notices. Only a stamp then says which columns a later record was written for. */
    Optional<String> unstamped() {
        LogStore log = stores.log(table, source);
        LaneVector ends = log.ends(source.lanes().count());
        LaneVector published = source.lanes().end().edit(ends.size()).build();
        for (int lane = 0; lane < ends.size(); lane++) {
            if (published.get(lane) < ends.get(lane)
                    && hasUnstamped(log, LaneRange.of(lane, published.get(lane), ends.get(lane)))) {
                return Optional.of(
                        ("lane %d of '%s' has later records that no ingest wrote, and this backup cannot tell whether a key of the log was"
                                        + " given to another column since. If none was, run: fedcat backup accept %s --yes")
                                .formatted(lane, source.name(), table.name()));
            }
        }
        return Optional.empty();
    }

    private boolean hasUnstamped(LogStore log, LaneRange later) {
        try (RowReader records = log.read(later, Projection.ofStamp(table, source))) {
            for (Row record = records.next(); record != null; record = records.next()) {
                if (!(record.get(0) instanceof String text && new Stamp(text).isOf(table))) {
                    return true;
                }
            }
            return false;
        } catch (MisfitException notAnIngests) {
            return true;
        }
    }
}
