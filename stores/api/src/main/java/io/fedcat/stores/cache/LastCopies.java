package io.fedcat.stores.cache;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.DataFile;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.row.BatchReader;
import io.fedcat.stores.row.Projection;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * All that the cache has of the positions that a log or a row store shows, for a salvage. Unlike a {@link Cover} it asks that store nothing, so a row may be
 * there twice, or as it was before a correction.
 */
public final class LastCopies {
    private static final System.Logger LOG = System.getLogger(LastCopies.class.getName());

    private final Stores stores;
    private final Table table;
    private final List<SourceCover.Use> uses;

    /** Whether a row is lost that was cached at a revision. */
    public interface Lost {
        boolean test(long revision, long position);
    }

    /** @throws StoreException if the cache cannot be asked */
    public LastCopies(Stores stores, Table table, Source source) {
        this.stores = stores;
        this.table = table;
        this.uses = TableCache.homeOf(table)
                .map(home -> {
                    // On an empty mount point, nothing would seem to be cached.
                    stores.requireMarker(table, home);
                    return SourceCover.sameSchema(table, source, home, new TableCache(stores).find(table));
                })
                .orElse(List.of());
    }

    /**
     * Copies the lost rows of a lane into the {@link io.fedcat.stores.RescuedRows}.
     *
     * @param tokenOf gives the token for the rows that were cached at a revision
     */
    public void rescue(int lane, Lost isLost, LongUnaryOperator tokenOf) {
        for (SourceCover.Use use : uses) {
            use.ranges().stream()
                    .filter(range -> range.lane() == lane)
                    .forEach(range -> rescue(use, range, isLost, tokenOf.applyAsLong(range.revision())));
        }
    }

    private void rescue(SourceCover.Use use, LaneRange range, Lost isLost, long token) {
        Source home = TableCache.requireHome(table);
        FileStore store = stores.files(table, home);
        Projection columns = Projection.all(table, home);
        DataFile file = use.chunk().file().listed();
        try {
            store.check(file, columns);
        } catch (MissingDataException e) {
            if (store.cache().hasFile(use.chunk().file().name())) {
                throw new MissingDataException(
                        "could not read %s, which may have the last copy of lost rows. If it is damaged for good, delete it and run this again"
                                .formatted(file.path()),
                        e);
            }
            LOG.log(System.Logger.Level.DEBUG, () -> file.path() + " has left the cache", e);
            return;
        }
        try (BatchReader rows = store.cache().read(file, List.of(range), use.sieve(), columns)) {
            store.rescuedRows()
                    .add(
                            token,
                            columns,
                            rows.map(batch -> batch.filter(row -> isLost.test(range.revision(), batch.position(row)))));
        }
    }
}
