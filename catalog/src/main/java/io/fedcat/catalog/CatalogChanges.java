package io.fedcat.catalog;

import io.fedcat.catalog.access.Access;
import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Json;
import io.fedcat.model.delta.BoundsDelta;
import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.report.Clock;
import io.fedcat.model.request.ChangeAccess;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The effects of a run of commands on a {@link CachedCatalog}. A voter collects and encodes them once for all its read
 * replicas. Each replica applies the deltas of the tables that it has cached, and skips the others.
 *
 * <p>A table that was created, dropped or changed by a large delta is only invalidated. A replica whose clients read it
 * then loads it anew.
 */
public final class CatalogChanges {
    private static final int MAX_DELTA_BYTES = 64 << 10;
    private static final int MAX_BYTES_OF_ALL_DELTAS = 1 << 20;
    private static final byte[] INVALIDATED = new byte[0];

    /** It stands where the oldest level has the version, which is never negative. */
    private static final long LEVEL_FOLLOWS = -1;

    private final Catalog before;
    private final Set<TableName> changedTables = new LinkedHashSet<>();
    private final List<ChangeAccess> accessChanges = new ArrayList<>(0);
    private Catalog after;

    public CatalogChanges(Catalog before) {
        this.before = before;
        this.after = before;
    }

    /** Adds the next command, with the step that applying it gave. */
    @SuppressWarnings("ReferenceEquality") // The keys and grants stay the same instance until they change.
    public void add(Command command, Step step) {
        if (step.catalog().access() != after.access()) {
            accessChanges.add((ChangeAccess) ((Command.Submit) command).request());
        }
        changedTables.addAll(step.changed());
        after = step.catalog();
    }

    public byte[] encode() {
        ByteWriter out = new ByteWriter(64 + 128 * changedTables.size());
        writeClock(out.number(after.id().bits()), after.clock());
        out.list(accessChanges, (item, change) -> item.bytes(Json.write(change)));
        ByteWriter scratch = new ByteWriter();
        for (TableName name : changedTables) {
            boolean hasRoom = out.size() < MAX_BYTES_OF_ALL_DELTAS;
            TableName.write(out, name)
                    .bytes(hasRoom ? delta(before.find(name), after.find(name), scratch.clear()) : INVALIDATED);
        }
        return out.toArray();
    }

    /**
     * Applies what {@link #encode} gave to the version that the commands started from.
     *
     * @param changed is told the name of each table that changed, whether it is cached or not
     * @throws BrokenInvariant if a cached table is not the one that its delta was made from
     */
    public static CachedCatalog apply(CachedCatalog catalog, ByteReader in, Consumer<TableName> changed) {
        CatalogId id = new CatalogId(in.number());
        Clock clock = readClock(in);
        Access access = catalog.access();
        for (byte[] change : in.list(ByteReader::bytes)) {
            access = access.change(Json.read(change, ChangeAccess.class));
        }
        CachedCatalog next = catalog.with(id, clock, access);
        while (in.remaining() > 0) {
            TableName name = TableName.read(in);
            int length = in.upTo(in.remaining());
            CachedTable cached = next.cached(name);
            if (cached != null && cached.table() != null && length > 0) {
                next = next.with(name, new CachedTable(applyDelta(in, cached.table()), false));
            } else {
                in.skip(length);
                next = cached == null ? next : next.without(name);
            }
            changed.accept(name);
        }
        return next;
    }

    private static byte[] delta(@Nullable Table was, @Nullable Table is, ByteWriter out) {
        if (was == null || is == null || was.id() != is.id()) {
            return INVALIDATED;
        }
        boolean onlyBounds = BoundsDelta.fits(was, is);
        out.number(was.changedAt()).flag(onlyBounds);
        if (onlyBounds) {
            BoundsDelta.write(out.number(is.changedAt() - was.changedAt()), was, is);
        } else {
            TableDelta.write(out, was, is);
        }
        return out.size() > MAX_DELTA_BYTES ? INVALIDATED : out.toArray();
    }

    private static Table applyDelta(ByteReader in, Table was) {
        BrokenInvariant.unless(in.number() == was.changedAt(), "a delta from the cached table", was.name());
        if (in.flag()) {
            long changedAt = was.changedAt() + in.number();
            return BoundsDelta.read(in, was, changedAt);
        }
        return TableDelta.read(in, was);
    }

    static void writeClock(ByteWriter out, Clock clock) {
        if (!clock.level().equals(FormatLevel.OLDEST)) {
            out.number(LEVEL_FOLLOWS).number(clock.level().number());
        }
        out.number(clock.version())
                .number(clock.clockMs())
                .number(clock.horizon())
                .number(clock.retentionMs());
        if (clock.level().has(FormatLevel.LEVEL_15)) {
            out.number(clock.plainKeysThrough());
        }
        if (clock.level().has(FormatLevel.LEVEL_18)) {
            out.number(clock.inheritedThrough());
        }
    }

    static Clock readClock(ByteReader in) {
        long first = in.number();
        FormatLevel level = first == LEVEL_FOLLOWS ? FormatLevel.of(in.number()) : FormatLevel.OLDEST;
        BrokenInvariant.unless(level.isSupported(), "a format level that this release supports", level);
        return new Clock(
                first == LEVEL_FOLLOWS ? in.number() : first,
                in.number(),
                in.number(),
                in.number(),
                level,
                level.has(FormatLevel.LEVEL_15) ? in.number() : 0,
                level.has(FormatLevel.LEVEL_18) ? in.number() : 0);
    }
}
