package io.fedcat.model.table;

import static io.fedcat.model.codec.MemorySum.add;

import io.fedcat.model.codec.MemorySum;
import io.fedcat.model.schema.RowLayout;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.schema.Upsert;

/**
 * A table that a node keeps as objects, with the {@link MemorySum} of its names and numbers. Its columns, mappings, marks, lanes and
 * manifests are not in that sum: they may be large, so each chunk of them has its own.
 */
public final class CheckedTable {
    private final Table table;
    private final long changedAt;
    private final long checksum;

    public CheckedTable(Table table) {
        this.table = table;
        this.changedAt = table.changedAt();
        this.checksum = sumOf(table);
    }

    public Table get() {
        MemorySum.require(checksum, sumOf(table), table.name());
        return table;
    }

    /** Most cuts need no more than this. */
    public long changedAt() {
        MemorySum.require(changedAt, table.changedAt(), table.name());
        return changedAt;
    }

    private static long sumOf(Table table) {
        long sum = add(add(table.id(), table.changedAt()), table.catalogId().bits());
        sum = add(add(sum, table.name().namespace()), table.name().name());
        for (int i = 0; i < table.sources().size(); i++) {
            sum = add(sum, sumOf(table.sources().get(i)));
        }
        return add(sum, sumOf(table.schema()));
    }

    private static long sumOf(Schema schema) {
        long sum = schema.id();
        Upsert upsert = schema.upsert();
        if (upsert != null) {
            sum = add(add(sum, upsert.orderBy().hashCode()), upsert.rememberDeletes());
            sum = upsert.nulls() == null
                    ? sum
                    : add(sum, upsert.nulls().toString().hashCode());
        }
        RowLayout layout = schema.layout();
        return layout == null ? sum : add(sum, layout.hashCode());
    }

    private static long sumOf(Source source) {
        long sum = add(add(add(source.fieldOffset(), source.name()), source.location()), source.marker());
        MovePolicy move = source.move();
        if (move != null) {
            sum = add(add(add(sum, move.to()), move.leave().ms()), move.every().ms());
        }
        return source.bounds() instanceof FileBounds files
                ? add(sum, sumOf(files))
                : add(sum, source.lanes().identity());
    }

    private static long sumOf(FileBounds files) {
        Edits edits = files.edits();
        long sum = add(add(add(edits.count(), edits.resetAt()), edits.written()), edits.setAside());
        for (DeadFile file : edits.dead()) {
            sum = add(add(sum, file.path()), file.origins());
        }
        Snapshot snapshot = files.snapshot();
        return snapshot == null ? sum : add(add(add(sum, snapshot.id()), snapshot.metadata()), snapshot.schemaId());
    }
}
