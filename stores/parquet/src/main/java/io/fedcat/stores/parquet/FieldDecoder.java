package io.fedcat.stores.parquet;

import io.fedcat.data.row.BatchColumn;
import io.fedcat.data.row.BytesColumn;
import io.fedcat.data.row.NestedColumn;
import io.fedcat.model.schema.ColumnType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/** Puts the values of one field of a row group together from the chunks of its {@link Leaf leaves}. */
final class FieldDecoder {
    /** Sets a row to the value at which a chunk stands. */
    interface Setter {
        void set(ChunkDecoder chunk, BatchColumn column, int row);

        /** Sets as many of the rows at hand as it can in one go, and returns the row after them. */
        default int setMany(ChunkDecoder chunk, BatchColumn column, int from, int to) {
            return from;
        }
    }

    private final Setter setter;
    private final boolean repeats;
    private final boolean hasOnlyAWitness;
    private final int definition;
    private final int repetition;
    private final FieldDecoder[] children;

    /** Those below it that the file has. Any of them tells where its nulls are, and where its lists end. */
    private final ChunkDecoder[] chunks;

    private FieldDecoder(
            boolean repeats,
            int definition,
            int repetition,
            FieldDecoder[] children,
            ChunkDecoder[] chunks,
            Setter setter) {
        this.repeats = repeats;
        this.definition = definition;
        this.repetition = repetition;
        this.children = children;
        this.chunks = chunks;
        this.setter = setter;
        this.hasOnlyAWitness = Arrays.stream(children).allMatch(child -> child.chunks.length == 0);
    }

    /** For a field that the file lacks. */
    static FieldDecoder ofNulls() {
        return ofGroup(false, 0, 0, List.of());
    }

    static FieldDecoder ofLeaf(ChunkDecoder chunk, Setter setter) {
        return new FieldDecoder(false, 0, 0, new FieldDecoder[0], new ChunkDecoder[] {chunk}, setter);
    }

    /**
     * @param definition the level from which it is not null
     * @param repetition the level of its later entries, if it repeats
     */
    static FieldDecoder ofGroup(boolean repeats, int definition, int repetition, List<FieldDecoder> children) {
        return new FieldDecoder(
                repeats,
                definition,
                repetition,
                children.toArray(FieldDecoder[]::new),
                children.stream().flatMap(child -> Arrays.stream(child.chunks)).toArray(ChunkDecoder[]::new),
                ChunkDecoder::copyTo);
    }

    /** For a struct of which the file has only other fields. One of those tells where the struct is null. */
    static FieldDecoder ofNullFields(int definition, int repetition, List<FieldDecoder> nulls, ChunkDecoder witness) {
        return new FieldDecoder(
                false,
                definition,
                repetition,
                nulls.toArray(FieldDecoder[]::new),
                new ChunkDecoder[] {witness},
                ChunkDecoder::copyTo);
    }

    /** @param leaves the chunk of each in turn, unless the field was added after the file was written */
    static FieldDecoder ofOwn(ColumnType type, Iterator<Optional<ChunkDecoder>> leaves) {
        return ofOwn(type, leaves, 1, 0);
    }

    private static FieldDecoder ofOwn(
            ColumnType type, Iterator<Optional<ChunkDecoder>> leaves, int definition, int listsAbove) {
        if (type.children().isEmpty()) {
            return leaves.next()
                    .map(chunk -> ofLeaf(chunk, ChunkDecoder::copyTo))
                    .orElseGet(FieldDecoder::ofNulls);
        }
        int repetition = listsAbove + (Leaf.repeats(type) ? 1 : 0);
        List<FieldDecoder> children = new ArrayList<>();
        for (int i = 0; i < type.children().size(); i++) {
            children.add(ofOwn(
                    type.children().get(i).type(), leaves, definition + Leaf.definitionStep(type, i), repetition));
        }
        return ofGroup(Leaf.repeats(type), definition, repetition, children);
    }

    /** Sets a row to the next value. */
    void read(BatchColumn column, int row) throws IOException {
        if (chunks.length > 0 && children.length > 0) {
            readNested((NestedColumn) column, row);
        } else if (chunks.length > 0 && chunks[0].advance()) {
            setter.set(chunks[0], column, row);
        } else {
            column.setNull(row);
        }
    }

    boolean isLeaf() {
        return children.length == 0 && chunks.length > 0;
    }

    /** For a leaf. See {@link ChunkDecoder#rowsAtHand}. */
    int rowsAtHand(int most, long bytes) throws IOException {
        return chunks[0].rowsAtHand(most, bytes);
    }

    /** For a leaf. See {@link Setter#setMany}. */
    int readMany(BatchColumn column, int from, int to) {
        return setter.setMany(chunks[0], column, from, to);
    }

    /** For a leaf, before some rows at hand are set. */
    void makeRoom(BatchColumn column, int from, int to) {
        if (column instanceof BytesColumn bytes) {
            bytes.expect(from, chunks[0].bytesOfNext(to - from));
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
        if (hasOnlyAWitness) {
            do {
                chunks[0].advance();
            } while (chunks[0].nextRepetition() > repetition);
        }
    }
}
