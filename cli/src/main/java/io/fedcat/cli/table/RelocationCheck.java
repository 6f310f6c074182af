package io.fedcat.cli.table;

import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.error.MisfitException;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.RowReader;
import java.util.List;
import java.util.stream.Stream;

/** Looks for a source's data at a new location, so that a mistake is refused before it makes queries fail. */
final class RelocationCheck {
    private RelocationCheck() {}

    /** @throws StoreException if the data is not there */
    static void require(Table table, Source relocated) {
        TableScan scan = TableScan.of(table.with(relocated)).select(List.of());
        try (Stores stores = new Stores();
                Stream<Split> splits = scan.splits(stores, relocated)) {
            // Opening checks the form of the location, even if the source shows no rows.
            if (stores.open(scan.table(), relocated) instanceof LogStore log) {
                log.check(relocated.lanes());
            }
            // Listing a file store reads its manifests. A lane store checks a range before it gives the first row.
            splits.filter(Split.OfLane.class::isInstance).forEach(split -> {
                try (RowReader rows = scan.read(stores, split)) {
                    rows.next();
                } catch (MisfitException e) {
                    // The record is there, and it fits no better at the old location.
                }
            });
        } catch (StoreException e) {
            throw new StoreException("'%s' was not relocated, because its data is not at '%s': %s"
                    .formatted(relocated.name(), relocated.location(), e.getMessage()));
        }
    }
}
