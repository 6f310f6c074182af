package io.fedcat.stores.parquet;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchColumn;
import io.fedcat.data.row.NestedColumn;

/**
 * What one batch has of a {@link Leaf}.
 *
 * @param top the batch's column, which has {@code rows}
 * @param values the leaf's own column, which has {@code size} entries
 */
record LeafValues(Leaf leaf, BatchColumn top, int rows, BatchColumn values, int size) {
    /** Takes Parquet's levels of each value, and of each null or empty list above the leaf. */
    interface Levels {
        void add(int repetition, int definition);
    }

    static LeafValues of(Leaf leaf, Batch batch) {
        BatchColumn values = batch.column(leaf.column());
        int size = batch.size();
        for (int step : leaf.steps()) {
            size = ((NestedColumn) values).firstEntry(size);
            values = ((NestedColumn) values).child(step);
        }
        return new LeafValues(leaf, batch.column(leaf.column()), batch.size(), values, size);
    }

    int present() {
        int present = 0;
        for (int entry = 0; entry < size; entry++) {
            present += values.isNull(entry) ? 0 : 1;
        }
        return present;
    }

    void listLevels(Levels levels) {
        for (int row = 0; row < rows; row++) {
            list(top, row, 0, 0, 0, 0, levels);
        }
    }

    /**
     * @param lists how many lists and maps lie above the column
     * @param definition the level that a null has here
     */
    private void list(
            BatchColumn column, int row, int depth, int lists, int repetition, int definition, Levels levels) {
        if (column.isNull(row)) {
            levels.add(repetition, definition);
        } else if (!(column instanceof NestedColumn nested)) {
            levels.add(repetition, leaf.maxDefinition());
        } else if (nested.entries(row) == 0) {
            levels.add(repetition, definition + 1);
        } else {
            int own = Leaf.repeats(column.type()) ? 1 : 0;
            BatchColumn child = nested.child(leaf.steps().get(depth));
            for (int i = 0; i < nested.entries(row); i++) {
                list(
                        child,
                        nested.firstEntry(row) + i,
                        depth + 1,
                        lists + own,
                        i == 0 ? repetition : lists + 1,
                        definition + 1 + own,
                        levels);
            }
        }
    }
}
