package io.fedcat.engines.trino.read;

import io.fedcat.engines.trino.handles.Failures;
import io.fedcat.engines.trino.handles.TrinoTypes;
import io.fedcat.model.schema.Column;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import io.trino.spi.Page;
import io.trino.spi.PageBuilder;
import io.trino.spi.classloader.ThreadContextClassLoader;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.MemoryContext;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeUtils;
import java.util.List;

/** The rows of a log or a row store, a page at a time. */
final class LanePages implements ConnectorPageSource {
    /** Trino can switch to another split only between pages. */
    private static final int MAX_ROWS = 4096;

    private final List<Column> columns;
    private final List<Type> types;
    private final RowReader rows;
    private final MemoryContext memory;
    private final PageBuilder page;
    private long readBytes;
    private long readNanos;
    private boolean finished;

    LanePages(List<Column> columns, RowReader rows, MemoryContext memory) {
        this.columns = columns;
        this.types =
                columns.stream().map(column -> TrinoTypes.of(column.type())).toList();
        this.rows = rows;
        this.memory = memory;
        this.page = new PageBuilder(types);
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
        while (!finished && !page.isFull() && page.getPositionCount() < MAX_ROWS) {
            Row row = rows.next();
            if (row == null) {
                finished = true;
            } else {
                append(row);
            }
        }
        memory.setBytes(page.getRetainedSizeInBytes());
        return page.build();
    }

    private void append(Row row) {
        page.declarePosition();
        for (int i = 0; i < columns.size(); i++) {
            Object value = row.get(i);
            TypeUtils.writeNativeValue(
                    types.get(i),
                    page.getBlockBuilder(i),
                    value == null
                            ? null
                            : TrinoTypes.toTrino(value, columns.get(i).type()));
        }
    }
}
