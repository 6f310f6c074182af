package io.fedcat.engines.trino.read;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchColumn;
import io.fedcat.data.row.BatchReader;
import io.fedcat.engines.trino.handles.Failures;
import io.fedcat.engines.trino.handles.TrinoTypes;
import io.fedcat.model.schema.Column;
import io.trino.spi.Page;
import io.trino.spi.PageBuilder;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.classloader.ThreadContextClassLoader;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.MemoryContext;
import io.trino.spi.connector.SourcePage;
import java.util.List;

/** The scan's own batches, as Trino's pages. */
final class LanePages implements ConnectorPageSource {
    /** Trino can switch to another split only between pages. */
    private static final int MAX_ROWS = 4096;

    private final List<TrinoTypes.Writer> writers;
    private final BatchReader rows;
    private final MemoryContext memory;
    private final PageBuilder page;
    private long readBytes;
    private long readNanos;
    private boolean finished;

    LanePages(List<Column> columns, BatchReader rows, MemoryContext memory) {
        this.writers = columns.stream()
                .map(column -> TrinoTypes.writerOf(column.type()))
                .toList();
        this.rows = rows;
        this.memory = memory;
        this.page = new PageBuilder(
                columns.stream().map(column -> TrinoTypes.of(column.type())).toList());
    }

    @Override
    public SourcePage getNextSourcePage() {
        long start = System.nanoTime();
        // Trino's wrappers set it for opening a split, but a driver may also load classes when it reconnects.
        try (ThreadContextClassLoader plugin = new ThreadContextClassLoader(LanePages.class.getClassLoader())) {
            Page next = Failures.coded(this::fill);
            readBytes += next.getSizeInBytes();
            readNanos += System.nanoTime() - start;
            return SourcePage.create(next);
        }
    }

    @Override
    public boolean isFinished() {
        return finished;
    }

    @Override
    public long getCompletedBytes() {
        return readBytes;
    }

    @Override
    public long getReadTimeNanos() {
        return readNanos;
    }

    @Override
    public void close() {
        rows.close();
    }

    private Page fill() {
        page.reset();
        while (!finished && !page.isFull() && page.getPositionCount() + Batch.MAX_ROWS <= MAX_ROWS) {
            Batch batch = rows.next();
            if (batch == null) {
                finished = true;
            } else {
                append(batch);
            }
        }
        memory.setBytes(page.getRetainedSizeInBytes());
        return page.build();
    }

    private void append(Batch batch) {
        page.declarePositions(batch.size());
        for (int i = 0; i < writers.size(); i++) {
            BatchColumn column = batch.column(i);
            BlockBuilder block = page.getBlockBuilder(i);
            for (int row = 0; row < batch.size(); row++) {
                if (column.isNull(row)) {
                    block.appendNull();
                } else {
                    writers.get(i).write(column, row, block);
                }
            }
        }
    }
}
