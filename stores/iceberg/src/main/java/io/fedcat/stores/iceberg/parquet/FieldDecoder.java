package io.fedcat.stores.iceberg.parquet;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.stores.row.BatchColumn;
import io.fedcat.stores.row.NestedColumn;
import java.io.IOException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Optional;

/** Puts the values of one field of a row group together from the chunks of its {@link Leaf leaves}. */
final class FieldDecoder {
    private final boolean repeats;
    private final int definition;
    private final int repetition;
    private final FieldDecoder[] children;

    /** Those below it that the file has. Any of them tells where its nulls are, and where its lists end. */
    private final ChunkDecoder[] chunks;

    /** @param leaves the chunk of each in turn, unless the field was added after the file was written */
    FieldDecoder(ColumnType type, Iterator<Optional<ChunkDecoder>> leaves) {
        this(type, leaves, 1, 0);
    }

    private FieldDecoder(ColumnType type, Iterator<Optional<ChunkDecoder>> leaves, int definition, int listsAbove) {
        this.repeats = Leaf.repeats(type);
        this.definition = definition;
        this.repetition = listsAbove + (repeats ? 1 : 0);
        this.children = new FieldDecoder[type.children().size()];
        for (int i = 0; i < children.length; i++) {
            children[i] = new FieldDecoder(
                    type.children().get(i).type(), leaves, definition + Leaf.definitionStep(type, i), repetition);
        }
        this.chunks = (children.length == 0
                        ? leaves.next().stream()
                        : Arrays.stream(children).flatMap(child -> Arrays.stream(child.chunks)))
                .toArray(ChunkDecoder[]::new);
    }

    /** Sets a row to the next value. */
    void read(BatchColumn column, int row) throws IOException {
        if (chunks.length > 0 && children.length > 0) {
            readNested((NestedColumn) column, row);
        } else if (chunks.length > 0 && chunks[0].advance()) {
            chunks[0].copyTo(column, row);
        } else {
            column.setNull(row);
        }
    }

    private void readNested(NestedColumn column, int row) throws IOException {
        int found = chunks[0].nextDefinition();
        if (found < definition) {
            column.setNull(row);
        } else {
            column.setEmpty(row);
        }
        if (found < definition || (repeats && found == definition)) {
            for (ChunkDecoder chunk : chunks) {
                chunk.advance();
            }
            return;
        }
        do {
            int entry = column.addEntry(row);
            for (int i = 0; i < children.length; i++) {
                children[i].read(column.child(i), entry);
            }
        } while (repeats && chunks[0].nextRepetition() == repetition);
    }
}
