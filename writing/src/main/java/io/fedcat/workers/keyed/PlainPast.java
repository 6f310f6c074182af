package io.fedcat.workers.keyed;

import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.RowCounts.FormerSource;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.workers.turn.TableClient;
import java.util.List;
import java.util.Set;

/** Keying applies a plain table's deletes only if its log tells its whole past. See journal/decisions/keying-needs-a-whole-log.md. */
final class PlainPast {
    private PlainPast() {}

    /** @param keyed the table with the schema that it is to have */
    static void requireInItsLog(Stores stores, Table keyed) {
        Edits edits = keyed.edits();
        if (edits.resetAt() > 0 || edits.dead().stream().anyMatch(file -> !file.wasScreened())) {
            throw refusal(keyed, "that it was keyed before, or that rows were updated or deleted");
        }
        if (!LogDeletes.areAllHeld(stores, keyed)) {
            throw refusal(keyed, "that the log no longer has all its records");
        }
        if (keyed.schema().recordFormat() == Upsert.Format.DEBEZIUM
                && keyed.sources().stream()
                        .anyMatch(log -> log.kind() == SourceKind.LOG
                                && !log.lanes()
                                        .end()
                                        .equals(LaneVector.zeros(log.lanes().count())))) {
            throw refusal(keyed, "records that were published in another format");
        }
    }

    /** @param former the sources that the table has rows of, and no longer has. Only a row store is known to have had no deletes. */
    static void requireNoFormerLog(TableClient catalog, Table table, Set<String> former) {
        List<FormerSource> detached = catalog.rowCounts().stream()
                .flatMap(counts -> counts.formerSources().stream())
                .filter(gone -> table.find(gone.name()).isEmpty())
                .toList();
        boolean hadALog = detached.stream().anyMatch(gone -> gone.takenBelow().size() > 0);
        if (hadALog || !detached.stream().map(FormerSource::name).toList().containsAll(former)) {
            throw refusal(table, "that it has had another source, which may have had some");
        }
    }

    static CatalogException refusal(Table table, String found) {
        return ErrorCode.BAD_SCHEMA.exception(
                "expected the log of %s to tell which keys were deleted; found %s. Nothing was changed. To key exactly the rows that"
                        + " the table shows, add --rows-as-they-are. No earlier delete then removes a row, or stops a replay",
                table.name(), found);
    }
}
