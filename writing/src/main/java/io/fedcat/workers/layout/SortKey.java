package io.fedcat.workers.layout;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchColumn;
import io.fedcat.data.row.BytesColumn;
import io.fedcat.data.row.NumberColumn;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.RowLayout;
import io.fedcat.model.schema.RowLayout.Transform;
import java.time.LocalDate;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.List;

/**
 * A row's place under a {@link RowLayout}, as <b>words</b> that compare as signed numbers: first its partition's, then those of the order
 * within it. Nulls come first. Of a string, only as many bytes count as a file's bounds keep.
 */
final class SortKey {
    private static final int STRING_WORDS = 8;
    private static final int LONG_DECIMAL_WORDS = 2;
    private static final long MICROS_PER_HOUR = NumberColumn.MICROS_PER_DAY / 24;

    /**
     * @param offset into the value's bytes
     * @param afterColumn the first word of the next column
     */
    private record Word(int place, ColumnType.Kind kind, Transform transform, int offset, int afterColumn) {}

    private final Word[] words;
    private final int partitionWords;

    /** @param columns those of the batches, with all that the layout uses */
    SortKey(RowLayout layout, List<Column> columns) {
        List<Word> all = new ArrayList<>();
        layout.partitionBy().forEach(part -> add(all, columns, part.column(), part.transform()));
        this.partitionWords = all.size();
        layout.sortBy().forEach(id -> add(all, columns, id, Transform.IDENTITY));
        this.words = all.toArray(Word[]::new);
    }

    int words() {
        return words.length;
    }

    int partitionWords() {
        return partitionWords;
    }

    long word(int index, Batch batch, int row) {
        Word word = words[index];
        BatchColumn column = batch.column(word.place);
        if (column.isNull(row)) {
            return Long.MIN_VALUE;
        }
        if (column instanceof NumberColumn numbers) {
            return transformed(numbers.bits(row), word);
        }
        long value = ((BytesColumn) column).eightBytes(row, word.offset);
        return word.kind == ColumnType.Kind.DECIMAL && word.offset == 0 ? value : value ^ Long.MIN_VALUE;
    }

    /** The word that decides among rows that have this value in this one. A string that has ended needs no more. */
    int after(int index, long value) {
        return words[index].kind == ColumnType.Kind.STRING && (byte) value == 0 ? words[index].afterColumn : index + 1;
    }

    /** All of a row's words, and then a number that no other row has. */
    long[] of(Batch batch, int row, long ordinal) {
        long[] key = firstWords(batch, row, words.length, words.length + 1);
        key[words.length] = ordinal;
        return key;
    }

    /** By {@link Arrays#compare}, it comes just before the keys of its rows. */
    long[] partitionOf(Batch batch, int row) {
        return firstWords(batch, row, partitionWords, partitionWords);
    }

    private long[] firstWords(Batch batch, int row, int count, int length) {
        long[] key = new long[length];
        for (int i = 0; i < count; i = after(i, key[i])) {
            key[i] = word(i, batch, row);
        }
        return key;
    }

    private static long transformed(long bits, Word word) {
        return switch (word.transform) {
            case IDENTITY -> bits;
            case HOUR -> Math.floorDiv(bits, MICROS_PER_HOUR);
            case DAY -> dayOf(bits, word);
            case MONTH -> LocalDate.ofEpochDay(dayOf(bits, word)).getLong(ChronoField.PROLEPTIC_MONTH);
            case YEAR -> LocalDate.ofEpochDay(dayOf(bits, word)).getYear();
        };
    }

    private static long dayOf(long bits, Word word) {
        return word.kind == ColumnType.Kind.DATE ? bits : Math.floorDiv(bits, NumberColumn.MICROS_PER_DAY);
    }

    private static void add(List<Word> all, List<Column> columns, int id, Transform transform) {
        int place = columns.stream().map(Column::id).toList().indexOf(id);
        ColumnType type = columns.get(place).type();
        int count = BatchColumn.holdsNumbers(type)
                ? 1
                : type.kind() == ColumnType.Kind.STRING ? STRING_WORDS : LONG_DECIMAL_WORDS;
        int afterColumn = all.size() + count;
        for (int i = 0; i < count; i++) {
            all.add(new Word(place, type.kind(), transform, i * Long.BYTES, afterColumn));
        }
    }
}
