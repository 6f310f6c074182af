package io.fedcat.catalog.tables;

import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.MemorySum;
import io.fedcat.model.delta.Lineage;
import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.MarkChain;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.Arrays;
import java.util.List;

/**
 * A small, quiet table as the bytes that a snapshot has for it. Most tables of a large catalog are such. It takes a third of the
 * memory, and is two objects to the collector in place of sixty. A snapshot, a backup and a cold cut only copy it. Whoever
 * needs more unpacks it, in a few microseconds, and keeps nothing, so reading gives the collector no work either.
 */
public final class PackedTable implements KeptTable, PackedCut {
    private static final int MOST_BYTES = 4096;

    /** A table is packed again after so many commits, which most new tables get and then none for long. */
    private static final int QUIET_COMMITS = 3;

    private final TableName name;
    private final long id;
    private final long changedAt;
    private final long schemaId;
    private final FormatLevel level;
    private final int commits;
    private final List<Integer> logHashes;

    /** From the offset on: the table, as its difference from a blank one, and then the rest of its {@link TableState}. */
    private final byte[] bytes;

    private final int offset;
    private final int length;
    private final int tableLength;

    /** Such a table may lie in memory for months, so whoever uses its bytes checks them first. */
    private final long checksum;

    private final int changedAtSum;

    private PackedTable(
            TableName name, FormatLevel level, int commits, List<Integer> logHashes, int tableLength, byte[] bytes) {
        this(name, level, commits, logHashes, tableLength, new Slabs.Room(bytes, 0), bytes.length);
    }

    private PackedTable(
            TableName name,
            FormatLevel level,
            int commits,
            List<Integer> logHashes,
            int tableLength,
            Slabs.Room room,
            int length) {
        this.bytes = room.array();
        this.offset = room.offset();
        this.length = length;

        ByteReader head = reader();
        head.number();
        this.id = head.number();
        this.changedAt = head.number();
        this.schemaId = head.number();
        this.name = name;
        this.level = level;
        this.commits = commits;
        this.logHashes = logHashes;
        this.tableLength = tableLength;
        this.changedAtSum = Long.hashCode(changedAt);
        this.checksum = checksum();
    }

    /** The form for a table that is new, or has been idle. */
    static KeptTable ifSmall(TableState state, FormatLevel level) {
        return isSmall(state) ? of(state, level, 0) : new UnpackedTable(state);
    }

    /** The form for this table as a commit has left it. */
    KeptTable followedBy(TableState next, FormatLevel newLevel) {
        return commits < QUIET_COMMITS && isSmall(next) ? of(next, newLevel, commits + 1) : new UnpackedTable(next);
    }

    /** It goes by what unpacking would build, since thousands of lanes may take a few bytes. */
    private static boolean isSmall(TableState state) {
        return Lineage.bytesOf(state.table()) <= MOST_BYTES && state.hasLittleBesideTable();
    }

    private static PackedTable of(TableState state, FormatLevel level, int commits) {
        Table table = state.table();
        ByteWriter out = new ByteWriter(MOST_BYTES / 2).at(level);
        TableDelta.write(out, TableDelta.blank(table.name()), table);
        int tableLength = out.size();
        state.writeBesideTable(out);
        return new PackedTable(table.name(), level, commits, LogUsers.hashesOf(table), tableLength, out.toArray());
    }

    @Override
    public TableState unpacked() {
        requireIntact();
        return TableState.read(reader().at(level), TableDelta.blank(name));
    }

    /** Where a log's bounds lie: so many bytes after the table's head, and so many before its end. */
    record Gap(int before, int after) {}

    /** The bounds begin with their number of lanes, so that is where a table without those lanes first differs. */
    Gap boundsOf(Table table, Source log) {
        ByteWriter other = new ByteWriter(tableLength + Long.SIZE);
        TableDelta.write(
                other,
                TableDelta.blank(name),
                table.with(log.with(LaneBounds.NONE).with(log.mapping(), MarkChain.NONE)));
        int first = Arrays.mismatch(bytes, offset, offset + tableLength, other.array(), 0, other.size());
        ByteReader in = new ByteReader(bytes, offset + first, offset + tableLength);
        BrokenInvariant.unless(TableDelta.readBounds(in, LaneBounds.NONE).equals(log.lanes()), "a log's bounds", name);
        return new Gap(first - headLength(), in.remaining());
    }

    /** This table with other ends in one log. It decodes nothing. */
    PackedTable with(long version, Gap gap, LaneBounds bounds) {
        ByteWriter out = new ByteWriter(length + Long.SIZE);
        writeWith(out, version, gap, bounds);
        int newLength = out.size();
        out.raw(bytes, offset + tableLength, length - tableLength);
        return new PackedTable(name, level, commits, logHashes, newLength, out.toArray());
    }

    /** As {@link #writeWhole} of that table would. */
    void writeWith(ByteWriter out, long version, Gap gap, LaneBounds bounds) {
        requireIntact();
        out.number(reader().number()).number(id).number(version).number(schemaId);
        TableDelta.writeBounds(out.raw(bytes, offset + headLength(), gap.before), LaneBounds.NONE, bounds);
        out.raw(bytes, offset + tableLength - gap.after, gap.after);
    }

    /** The catalog's id, and the three numbers that this class keeps. */
    private int headLength() {
        ByteReader in = reader();
        for (int i = 0; i < 4; i++) {
            in.number();
        }
        return length - in.remaining();
    }

    @Override
    public Table table() {
        requireIntact();
        return TableDelta.read(reader(), TableDelta.blank(name));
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
    public long schemaId() {
        return schemaId;
    }

    List<Integer> logHashes() {
        return logHashes;
    }

    @Override
    public void writeWhole(ByteWriter out) {
        requireIntact();
        out.raw(bytes, offset, tableLength);
    }

    @Override
    public int cutBytes() {
        return 1 + tableLength;
    }

    /** As {@link TableState#write} does. */
    void write(ByteWriter out) {
        if (out.level().equals(level)) {
            requireIntact();
            TableName.write(out, name).raw(bytes, offset, length);
        } else {
            unpacked().write(out);
        }
    }

    /** Writes a table of any size so that it can be loaded without being decoded. */
    static void store(ByteWriter out, KeptTable kept) {
        KeptTable table = kept.whole();
        PackedTable packed = table instanceof PackedTable ready && ready.level.equals(out.level())
                ? ready
                : of(table.unpacked(), out.level(), 0);
        packed.requireIntact();
        TableName.write(out, packed.name)
                .list(packed.logHashes, (item, hash) -> item.signed(hash))
                .number(packed.tableLength)
                .number(packed.length)
                .raw(packed.bytes, packed.offset, packed.length)
                .flag(table instanceof PackedTable || isSmall(table.unpacked()));
    }

    static KeptTable load(ByteReader in, Slabs slabs) {
        TableName name = TableName.read(in);
        List<Integer> logHashes = List.copyOf(in.list(item -> (int) item.signed()));
        int tableLength = in.upTo(in.remaining());
        int length = in.upTo(in.remaining());
        Slabs.Room room = length <= MOST_BYTES ? slabs.take(length) : new Slabs.Room(new byte[length], 0);
        in.copyTo(room.array(), room.offset(), length);
        PackedTable packed = new PackedTable(name, in.level(), 0, logHashes, tableLength, room, length);
        return in.flag() ? packed : new UnpackedTable(packed.unpacked());
    }

    /** A slab stays while any of its tables does, so the sweep moves them out. */
    boolean liesInSlab() {
        return length < bytes.length;
    }

    PackedTable inOwnArray() {
        requireIntact();
        return new PackedTable(
                name, level, commits, logHashes, tableLength, Arrays.copyOfRange(bytes, offset, offset + length));
    }

    /** Reads the first of its bytes, and gives a number without meaning. */
    int prefetch() {
        return bytes[offset];
    }

    private void requireIntact() {
        MemorySum.require(checksum, checksum(), name);
    }

    private long checksum() {
        long numbers = MemorySum.of(bytes, offset, length) ^ id ^ schemaId ^ tableLength;
        return MemorySum.add(MemorySum.add(numbers, name.namespace()), name.name());
    }

    private ByteReader reader() {
        return new ByteReader(bytes, offset, offset + length);
    }
}
