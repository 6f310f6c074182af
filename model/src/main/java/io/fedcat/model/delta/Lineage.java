package io.fedcat.model.delta;

import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.PackedList;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.MarkChain;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * A table, with some versions of it that were served before, from which to choose the shortest reply. A client keeps its
 * connection, so what it holds is nearly always one that the same event loop served.
 */
public final class Lineage {
    /** Earlier bounds may take this many times the memory of the present ones. Versions share most of theirs. */
    private static final int BOUNDS_BUDGET = 16;

    /** Earlier schemas and mappings may take this many times the memory of the present ones. An alter changes little. */
    private static final int LAYOUT_BUDGET = 16;

    private static final int VERSION_BYTES = 256;
    private static final int SCHEMA_BYTES = 1024;
    private static final long MANIFEST_BYTES = 100;

    private final Table table;

    /** Newest first. */
    private final List<Earlier> versions;

    /** The last version served under each earlier schema, without its bounds, newest first. */
    private final List<Earlier> schemas;

    /** @param bytes the memory that keeping it takes */
    private record Earlier(Table table, long bytes) {}

    /** How to answer one client. Those with equal {@link #key}s get the same bytes. */
    public record Choice(CutPart part, Table base, Table table) {
        public long key() {
            return switch (part) {
                case DELTA, UNCHANGED -> base.changedAt();
                case BOUNDS -> -base.schema().id();
                case WHOLE, ABSENT -> 0;
            };
        }

        public void write(ByteWriter out) {
            part.write(out, base, table);
        }

        /** @param scratch emptied first. Using one again spares growing it. */
        public byte[] encode(ByteWriter scratch) {
            write(scratch.clear());
            return scratch.toArray();
        }
    }

    private Lineage(Table table, List<Earlier> versions, List<Earlier> schemas) {
        this.table = table;
        this.versions = versions;
        this.schemas = schemas;
    }

    public static Lineage of(Table table) {
        return new Lineage(table, List.of(), List.of());
    }

    public Table table() {
        return table;
    }

    /** The lineage of the next version that is served. */
    public Lineage then(Table next) {
        List<Earlier> keptSchemas = next.schema().id() == table.schema().id() ? schemas : schemasBefore(next);
        // A version under a schema that is no longer counted would keep that in memory unseen.
        long oldestSchema = keptSchemas.isEmpty()
                ? 0
                : keptSchemas.get(keptSchemas.size() - 1).table.schema().id();
        List<Earlier> kept = new ArrayList<>(versions.size() + 1);
        kept.add(new Earlier(table, boundsBytes(table, next)));
        long budget = BOUNDS_BUDGET * boundsBytes(next, TableDelta.blank(next.name()));
        for (Earlier version : versions) {
            budget -= version.bytes;
            if (budget < 0 || version.table.schema().id() < oldestSchema) {
                break;
            }
            kept.add(version);
        }
        return new Lineage(next, kept, keptSchemas);
    }

    private List<Earlier> schemasBefore(Table next) {
        Table layout = table.with(
                table.changedAt(),
                table.schema(),
                TableDelta.withoutBounds(table).sources());
        List<Earlier> kept = new ArrayList<>(schemas.size() + 1);
        kept.add(new Earlier(layout, layoutBytesBeyond(table, next)));
        long budget = LAYOUT_BUDGET * (SCHEMA_BYTES + layoutBytes(next));
        for (Earlier schema : schemas) {
            budget -= schema.bytes;
            if (budget < 0) {
                break;
            }
            kept.add(schema);
        }
        return kept;
    }

    /** The shortest part for a client whose copy last changed at {@code held}. */
    public Choice forHolderOf(long held) {
        if (held == table.changedAt()) {
            return new Choice(CutPart.UNCHANGED, table, table);
        }
        for (int i = 0; i < versions.size() && held > 0; i++) {
            if (versions.get(i).table.changedAt() == held) {
                return new Choice(CutPart.DELTA, versions.get(i).table, table);
            }
        }
        Table base = table;
        for (int i = 0; i < schemas.size() && held > 0 && !sharesSchema(base, held); i++) {
            base = schemas.get(i).table;
        }
        return new Choice(sharesSchema(base, held) ? CutPart.BOUNDS : CutPart.WHOLE, base, table);
    }

    /** At most about the memory that the earlier versions take. */
    public long earlierBytes() {
        long bytes = 0;
        for (List<Earlier> earlier : List.of(versions, schemas)) {
            for (Earlier each : earlier) {
                bytes += each.bytes;
            }
        }
        return bytes;
    }

    /** Roughly the memory that a table takes. */
    public static long bytesOf(Table table) {
        long bytes = layoutBytes(table);
        for (Source source : table.sources()) {
            bytes += source.bounds() instanceof FileBounds files
                    ? MANIFEST_BYTES * files.manifests().size()
                    : 0;
        }
        return bytes + boundsBytes(table, TableDelta.blank(table.name()));
    }

    private static long layoutBytes(Table table) {
        long bytes = columnsOf(table).bytes();
        for (int i = 0; i < table.sources().size(); i++) {
            bytes += mappingOf(table, i).bytes() + marksOf(table, i).bytes();
        }
        return bytes;
    }

    /** Roughly the memory that a version's schema, mappings and marks take beyond what they share with another's. */
    private static long layoutBytesBeyond(Table version, Table other) {
        long bytes = SCHEMA_BYTES + columnsOf(version).bytesBeyond(columnsOf(other));
        for (int i = 0; i < version.sources().size(); i++) {
            PackedList<Field> own = mappingOf(version, i);
            bytes += i < other.sources().size() ? own.bytesBeyond(mappingOf(other, i)) : own.bytes();
            bytes += marksOf(version, i).bytesBeyond(marksOf(other, i));
        }
        return bytes;
    }

    private static PackedList<Column> columnsOf(Table table) {
        return PackedList.of(Column.PACKING, table.schema().columns());
    }

    private static PackedList<Field> mappingOf(Table table, int source) {
        return PackedList.of(Field.PACKING, table.sources().get(source).mapping());
    }

    private static MarkChain marksOf(Table table, int source) {
        return source < table.sources().size() ? table.sources().get(source).marks() : MarkChain.NONE;
    }

    /** A schema's id is the version that made it, so every copy from then up to this version has these mappings and marks. */
    private static boolean sharesSchema(Table version, long held) {
        return held >= version.schema().id() && held <= version.changedAt();
    }

    /** Roughly the memory that a version's bounds take beyond what they share with another's. */
    private static long boundsBytes(Table version, Table other) {
        long bytes = VERSION_BYTES;
        for (int i = 0; i < version.sources().size(); i++) {
            if (version.sources().get(i).bounds() instanceof LaneBounds own) {
                LaneBounds others =
                        i < other.sources().size() && other.sources().get(i).bounds() instanceof LaneBounds lanes
                                ? lanes
                                : LaneBounds.NONE;
                bytes += own.start().bytesBeyond(others.start())
                        + own.end().bytesBeyond(others.end())
                        + own.revision().bytesBeyond(others.revision());
            } else {
                bytes += (long) Long.BYTES
                        * version.sources().get(i).files().manifests().size();
            }
        }
        return bytes;
    }
}
