package io.fedcat.catalog.tables;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.MemorySum;
import io.fedcat.model.codec.PackedList;
import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table whose last commits only published to one log: the table before them, and that log's bounds. Most commits are such. They read
 * and replace only this, so a packed table stays packed under them. Only then is it a {@link PackedCut}.
 */
public final class PublishedTable implements KeptTable, PackedCut {
    private static final List<Field> NO_FIELDS = PackedList.of(Field.PACKING, List.of());

    /** A packed table is unpacked once fewer commits than this lie between two of its own. */
    private static final long BUSY_WITHIN = 200_000;

    /** Of its end and its revision, when encoded. */
    private static final int MOST_BYTES_PER_LANE = 32;

    private final KeptTable base;
    private final TableName name;
    private final long id;
    private final long changedAt;
    private final int index;
    private final String source;

    /** If the base is packed, where the log's bounds lie in it: see {@link PackedTable#with}. */
    private final int bytesBefore;

    private final int bytesAfter;

    // The parts of a LaneBounds, which would be one more object.
    private final LaneVector start;
    private final LaneVector end;
    private final LaneVector revision;
    private final @Nullable String identity;

    /** Of what no publish changes. The vectors have their own. */
    private final long checksum;

    private final int changedAtSum;

    private PublishedTable(
            KeptTable base,
            TableName name,
            long id,
            long changedAt,
            int index,
            String source,
            int bytesBefore,
            int bytesAfter,
            LaneBounds bounds) {
        this(
                base,
                name,
                id,
                changedAt,
                index,
                source,
                bytesBefore,
                bytesAfter,
                bounds,
                sumOf(id, index, bytesBefore, bytesAfter, bounds.identity()));
    }

    private PublishedTable(
            KeptTable base,
            TableName name,
            long id,
            long changedAt,
            int index,
            String source,
            int bytesBefore,
            int bytesAfter,
            LaneBounds bounds,
            long checksum) {
        this.checksum = checksum;
        this.changedAtSum = Long.hashCode(changedAt);
        this.base = base;
        this.name = name;
        this.id = id;
        this.changedAt = changedAt;
        this.index = index;
        this.source = source;
        this.bytesBefore = bytesBefore;
        this.bytesAfter = bytesAfter;
        this.start = bounds.start();
        this.end = bounds.end();
        this.revision = bounds.revision();
        this.identity = bounds.identity();
    }

    private static long sumOf(long id, int index, int bytesBefore, int bytesAfter, @Nullable String identity) {
        return MemorySum.add(id ^ index ^ bytesBefore ^ bytesAfter, identity);
    }

    /** The same table in this form, or null if a publish to that source, at that version, needs all of it. */
    static @Nullable PublishedTable of(KeptTable kept, String source, long version) {
        if (kept instanceof PublishedTable same) {
            if (!same.source.equals(source)) {
                return null;
            }
            return same.isPacked() && version - same.changedAt < BUSY_WITHIN
                    ? of(new UnpackedTable(same.unpacked()), source, version)
                    : same;
        }
        Table table = kept.table();
        if (table.keyed()) {
            return null;
        }
        for (int index = 0; index < table.sources().size(); index++) {
            Source log = table.sources().get(index);
            if (log.kind() == SourceKind.LOG
                    && log.name().equals(source)
                    && log.lanes().count() > 0) {
                PackedTable.Gap gap =
                        kept instanceof PackedTable packed ? packed.boundsOf(table, log) : new PackedTable.Gap(0, 0);
                return new PublishedTable(
                        kept,
                        kept.name(),
                        kept.id(),
                        kept.changedAt(),
                        index,
                        log.name(),
                        gap.before(),
                        gap.after(),
                        log.lanes());
            }
        }
        return null;
    }

    /** The log, with only its name and its bounds. */
    public Source log() {
        return new Source(source, SourceKind.LOG, "", 0, NO_FIELDS, new LaneBounds(start, end, revision, identity));
    }

    /** The log's place among the table's sources. */
    public int index() {
        return index;
    }

    /** @param bounds with the same start and identity */
    public PublishedTable with(LaneBounds bounds, long version) {
        return new PublishedTable(base, name, id, version, index, source, bytesBefore, bytesAfter, bounds, checksum);
    }

    PublishedTable on(PackedTable equalBase) {
        return new PublishedTable(equalBase, name, id, changedAt, index, source, bytesBefore, bytesAfter, bounds());
    }

    @Override
    public TableState unpacked() {
        if (base instanceof PackedTable) {
            return whole().unpacked();
        }
        TableState state = base.unpacked();
        return state.with(publishedOn(state.table()));
    }

    @Override
    public Table table() {
        return publishedOn(base.table());
    }

    private Table publishedOn(Table table) {
        LaneBounds bounds = bounds();
        Source[] sources = table.sources().toArray(new Source[0]);
        sources[index] = sources[index].with(bounds);
        return table.with(changedAt, table.schema(), List.of(sources));
    }

    @Override
    public KeptTable whole() {
        return base instanceof PackedTable packed
                ? packed.with(changedAt, new PackedTable.Gap(bytesBefore, bytesAfter), bounds())
                : new UnpackedTable(unpacked());
    }

    @Override
    public void writeWhole(ByteWriter out) {
        ((PackedTable) base).writeWith(out, changedAt, new PackedTable.Gap(bytesBefore, bytesAfter), bounds());
    }

    @Override
    public int cutBytes() {
        return ((PackedTable) base).cutBytes() + MOST_BYTES_PER_LANE * (1 + end.size());
    }

    @Override
    public KeptTable beforePublishes() {
        return base;
    }

    @Override
    public boolean isPacked() {
        return bytesBefore > 0;
    }

    @Override
    public TableName name() {
        return name;
    }

    @Override
    public long id() {
        return id;
    }

    @Override
    public long changedAt() {
        MemorySum.require(changedAtSum, Long.hashCode(changedAt), name);
        return changedAt;
    }

    @Override
    public long onlyPublishedSince() {
        return base.changedAt();
    }

    @Override
    public long schemaId() {
        return base.schemaId();
    }

    LaneVector start() {
        return start;
    }

    LaneVector end() {
        return end;
    }

    /** Every use of the table but a publish passes through here. */
    public LaneBounds bounds() {
        MemorySum.require(
                checksum + changedAtSum,
                sumOf(id, index, bytesBefore, bytesAfter, identity) + Long.hashCode(changedAt),
                name);
        return new LaneBounds(start, end, revision, identity);
    }

    /** Writes all but the base. */
    void write(ByteWriter out) {
        out.number(changedAt).number(index).text(source).number(bytesBefore).number(bytesAfter);
        TableDelta.writeBounds(out, LaneBounds.NONE, bounds());
    }

    /** @param stored the table as of the base, or of any publish since */
    static PublishedTable read(ByteReader in, KeptTable stored) {
        long changedAt = in.number();
        int index = in.upTo(Limits.SOURCES_PER_TABLE);
        String source = in.commonText();
        int before = in.upTo(Integer.MAX_VALUE);
        int after = in.upTo(Integer.MAX_VALUE);
        boolean packed = before > 0 && stored.isPacked();
        return new PublishedTable(
                packed ? stored : new UnpackedTable(stored.unpacked()),
                stored.name(),
                stored.id(),
                changedAt,
                index,
                source,
                packed ? before : 0,
                after,
                (LaneBounds) TableDelta.readBounds(in, LaneBounds.NONE));
    }
}
