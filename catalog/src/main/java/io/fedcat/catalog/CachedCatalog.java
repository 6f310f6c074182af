package io.fedcat.catalog;

import io.fedcat.catalog.access.Access;
import io.fedcat.catalog.collections.HashTrie;
import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.catalog.restore.Restores;
import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.catalog.tables.Tables;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.MemorySum;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.Clock;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.CatalogTag;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePSet;

/**
 * The part of one version of the catalog that a read replica keeps: the clock, the keys and grants, and the tables that
 * its clients read. It has no history, claims, pins or outcomes. It is an immutable value, and {@link CatalogChanges} takes
 * it from one version to the next.
 */
public final class CachedCatalog implements CatalogView {
    private final CatalogId id;
    private final Clock clock;
    private final long sumOfClock;
    private final Access access;
    private final Restores restores;
    private final HashTrie<TableName, CachedTable> tables;

    private CachedCatalog(
            CatalogId id, Clock clock, Access access, Restores restores, HashTrie<TableName, CachedTable> tables) {
        this.id = id;
        this.clock = clock;
        this.sumOfClock = sumOf(clock);
        this.access = access;
        this.restores = restores;
        this.tables = tables;
    }

    /** Writes what a replica starts from, which includes no table. The stream stays open. */
    public static void write(Catalog catalog, OutputStream stream) throws IOException {
        FrameWriter out = new FrameWriter(stream, catalog.level());
        CatalogChanges.writeClock(out.item().number(catalog.id().bits()), catalog.clock());
        catalog.access().write(out);
        new Restores(catalog.state().restores().past(), TreePSet.empty(), 0, 0).write(out);
        out.finish();
    }

    /** @throws BrokenInvariant if the bytes are damaged or cut short */
    public static CachedCatalog read(InputStream stream) throws IOException {
        FrameReader in = new FrameReader(stream);
        ByteReader header = in.item();
        CatalogId id = new CatalogId(header.number());
        Clock clock = CatalogChanges.readClock(header);
        in.useLevel(clock.level());
        CachedCatalog read = new CachedCatalog(id, clock, Access.read(in), Restores.read(in), HashTrie.empty());
        in.finish();
        return read;
    }

    /** @param table what the catalog has under that name at this very version */
    public CachedCatalog with(TableName name, CachedTable table) {
        return new CachedCatalog(id, clock(), access, restores, tables.plus(name, table));
    }

    public CachedCatalog without(TableName name) {
        return new CachedCatalog(id, clock(), access, restores, tables.minus(name));
    }

    CachedCatalog with(CatalogId newId, Clock newClock, Access newAccess) {
        return new CachedCatalog(newId, newClock, newAccess, restores, tables);
    }

    /** What is cached under this name, or null if the name is not covered. */
    public @Nullable CachedTable cached(TableName name) {
        return tables.get(name);
    }

    @Override
    public CatalogTag tag() {
        return new CatalogTag(id, restores.lastVersion());
    }

    @Override
    public long version() {
        return clock().version();
    }

    @Override
    public Clock clock() {
        MemorySum.require(sumOfClock, sumOf(clock), "the catalog's counters");
        return clock;
    }

    private static long sumOf(Clock clock) {
        long sum = MemorySum.add(clock.version(), clock.clockMs());
        sum = MemorySum.add(MemorySum.add(sum, clock.horizon()), clock.retentionMs());
        sum = MemorySum.add(MemorySum.add(sum, clock.plainKeysThrough()), clock.inheritedThrough());
        return MemorySum.add(sum, clock.level().number());
    }

    @Override
    public FormatLevel level() {
        return clock().level();
    }

    @Override
    public Access access() {
        return access;
    }

    @Override
    public boolean covers(TableName name) {
        return tables.get(name) != null;
    }

    @Override
    public @Nullable Table find(TableName name) {
        CachedTable cached = tables.get(name);
        if (cached == null) {
            throw new IllegalStateException("expected the name of a cached table; found " + name);
        }
        if (cached.oversized()) {
            throw ErrorCode.UNAVAILABLE.exception("%s is too large for a read replica. Ask a voter", name);
        }
        return cached.table();
    }

    @Override
    public Cut cut(List<TableName> names) {
        return new Cut(
                version(),
                clock().retentionMs(),
                Limits.some("tables", names, Limits.TABLES_PER_CUT).stream()
                        .map(this::get)
                        .map(Table::decodedAnew)
                        .toList());
    }

    @Override
    public void requireNotLost(long version) {
        restores.requireNotLost(version);
    }

    private Table get(TableName name) {
        Table table = find(name);
        if (table == null) {
            throw Tables.unknown(name);
        }
        return table;
    }
}
