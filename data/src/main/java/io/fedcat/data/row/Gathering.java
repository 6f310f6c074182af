package io.fedcat.data.row;

import java.util.List;

/** Makes batches of rows that lie anywhere in others. Its loops are short, so that the processor waits for many rows' memory at once. */
public final class Gathering {
    private static final int ROW_BITS = Integer.numberOfTrailingZeros(Batch.MAX_ROWS);

    private final Batch[] batches;
    /** By column and batch. */
    private final BatchColumn[][] columns;

    private final boolean[] hasNulls;
    private final boolean hasOrigins;

    /** @param batches at least one, all with the same columns */
    public Gathering(List<Batch> batches) {
        this.batches = batches.toArray(Batch[]::new);
        this.columns = new BatchColumn[batches.get(0).columns().size()][batches.size()];
        this.hasNulls = new boolean[columns.length];
        this.hasOrigins = batches.stream().anyMatch(Batch::hasOrigins);
        for (int i = 0; i < columns.length; i++) {
            for (int batch = 0; batch < this.batches.length; batch++) {
                columns[i][batch] = this.batches[batch].column(i);
                hasNulls[i] = hasNulls[i] || columns[i][batch].hasNulls(this.batches[batch].size());
            }
        }
    }

    /** Names a row of one of the batches. */
    public static int reference(int batch, int row) {
        return batch << ROW_BITS | row;
    }

    public Batch batchOf(int reference) {
        return batches[reference >>> ROW_BITS];
    }

    public static int rowOf(int reference) {
        return reference & (Batch.MAX_ROWS - 1);
    }

    /** The rows that these name, which must fit one batch. They keep their origins, but not their positions. */
    public Batch of(int[] references) {
        int rows = references.length;
        BatchColumn[] gathered = new BatchColumn[columns.length];
        for (int i = 0; i < columns.length; i++) {
            BatchColumn[] from = columns[i];
            gathered[i] = BatchColumn.of(from[0].type, rows);
            gathered[i].gather(from, references);
            for (int row = 0; hasNulls[i] && row < rows; row++) {
                gathered[i].nulls[row] = columnOf(from, references[row]).nulls[rowOf(references[row])];
            }
        }
        String[] sources = new String[rows];
        int[] lanes = new int[rows];
        long[] positions = new long[rows];
        for (int row = 0; row < rows; row++) {
            int reference = references[hasOrigins ? row : 0];
            sources[row] = batchOf(reference).originSource(rowOf(reference));
            lanes[row] = batchOf(reference).originLane(rowOf(reference));
            positions[row] = batchOf(reference).originPosition(rowOf(reference));
        }
        return new Batch(rows, List.of(gathered), sources, lanes, positions, positions);
    }

    static BatchColumn columnOf(BatchColumn[] byBatch, int reference) {
        return byBatch[reference >>> ROW_BITS];
    }
}
