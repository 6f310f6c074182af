package io.fedcat.stores.location;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.util.Sha256;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One table's use of one store. The catalog lets any number of tables name a location, so a store is always opened for
 * a tenancy, and keeps what each one needs safe from the others.
 *
 * @param identity that a log must have, or a file store's marker, if the table has recorded one
 * @param restoredAt see {@link Table#restoredAt}
 */
public record Tenancy(
        CatalogId catalogId,
        TableName table,
        long tableId,
        String source,
        SourceKind kind,
        Location location,
        @Nullable String identity,
        long restoredAt) {
    public Tenancy {
        if (catalogId.equals(CatalogId.NONE)) {
            throw new StoreException(
                    "expected %s to have a catalog id; found none. Take the table from a cut".formatted(table));
        }
    }

    /** A tenancy of a table that was never restored. */
    public Tenancy(
            CatalogId catalogId,
            TableName table,
            long tableId,
            String source,
            SourceKind kind,
            Location location,
            @Nullable String identity) {
        this(catalogId, table, tableId, source, kind, location, identity, 0);
    }

    /** A tenancy with no identity to check. */
    public Tenancy(
            CatalogId catalogId, TableName table, long tableId, String source, SourceKind kind, Location location) {
        this(catalogId, table, tableId, source, kind, location, null);
    }

    public static Tenancy of(Table table, Source source) {
        return new Tenancy(
                table.catalogId(),
                table.name(),
                table.id(),
                source.name(),
                source.kind(),
                new Location(source.location()),
                source.bounds() instanceof LaneBounds lanes ? lanes.identity() : source.marker(),
                table.restoredAt());
    }

    public static Tenancy of(CatalogId catalogId, TableName table, Retention.Departed source) {
        return new Tenancy(
                catalogId, table, source.tableId(), source.source(), source.kind(), new Location(source.location()));
    }

    public Tenancy with(@Nullable String newIdentity) {
        return new Tenancy(catalogId, table, tableId, source, kind, location, newIdentity, restoredAt);
    }

    /** The name of the directory that holds this source's data. No other source of any catalog has the same name. */
    public String directoryName() {
        return catalogId + "-" + tableId + "-" + source;
    }

    /**
     * The entries of {@code retention} that are about this store. Another catalog's retention has none. Rows and files belong to one
     * source of one table, wherever it was. A log is shared, so all sources and tables count that may have read the same one.
     */
    public List<Retention.Store> retainedBy(Retention retention) {
        if (!retention.catalogId().equals(catalogId)) {
            return List.of();
        }
        return retention.stores().stream()
                .filter(store -> store.kind() == kind && (kind == SourceKind.LOG ? mayBeSameLog(store) : isOwn(store)))
                .toList();
    }

    /** Stands for the table's name in the names of a store. */
    public String digestOfName() {
        return HexFormat.of().formatHex(Sha256.of(table.toString().getBytes(UTF_8)), 0, 16);
    }

    /** What all the tables of this name share at the location. No table has the id 0. */
    public Tenancy ofNamesakes() {
        return new Tenancy(catalogId, table, 0, "t" + digestOfName(), kind, location);
    }

    private boolean isOwn(Retention.Store store) {
        return store.tableId() == tableId && store.source().equals(source);
    }

    private boolean mayBeSameLog(Retention.Store store) {
        if (identity != null && store.identity() != null) {
            return identity.equals(store.identity());
        }
        // The source may have been given its identity, and then been relocated, after a version that is still pinned.
        return (identity != null && isOwn(store)) || location.mayBeSameLog(new Location(store.location()));
    }

    /**
     * For each lane, the lowest {@code start} or revision that those entries have. For a log it has only the lanes that this source
     * had when the retention was read: it may have gained another since, of which an earlier table's bounds say nothing.
     */
    public LaneVector lowest(Retention retention, Function<Retention.Store, LaneVector> bound) {
        long[] lowest = {};
        for (Retention.Store store : retainedBy(retention)) {
            LaneVector lanes = bound.apply(store);
            int known = lowest.length;
            lowest = Arrays.copyOf(lowest, Math.max(known, lanes.size()));
            for (int lane = 0; lane < lanes.size(); lane++) {
                lowest[lane] = lane < known ? Math.min(lowest[lane], lanes.get(lane)) : lanes.get(lane);
            }
        }
        int lanes = kind == SourceKind.LOG ? attachedAt(retention).size() : lowest.length;
        return LaneVector.of(Arrays.copyOf(lowest, Math.min(lanes, lowest.length)));
    }

    /** The position at which each lane of this log was attached. It is empty if the table no longer has the log here. */
    public LaneVector attachedAt(Retention retention) {
        return retainedBy(retention).stream()
                .filter(store -> isOwn(store) && location.isSameStore(new Location(store.location())))
                .map(Retention.Store::attachedAt)
                .filter(lanes -> lanes.size() > 0)
                .findFirst()
                .orElse(LaneVector.EMPTY);
    }
}
