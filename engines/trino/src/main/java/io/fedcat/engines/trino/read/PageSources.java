package io.fedcat.engines.trino.read;

import io.fedcat.data.row.BatchReader;
import io.fedcat.engines.splits.Filter;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.engines.trino.handles.ColumnRef;
import io.fedcat.engines.trino.handles.Failures;
import io.fedcat.engines.trino.handles.ScanHandle;
import io.fedcat.engines.trino.handles.SplitHandle;
import io.fedcat.stores.Stores;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.ConnectorPageSourceProvider;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorSplit;
import io.trino.spi.connector.ConnectorTableCredentials;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.DynamicFilter;
import io.trino.spi.connector.EmptyPageSource;
import io.trino.spi.connector.MemoryContext;
import java.util.List;
import java.util.Optional;

/** Opens the splits that a worker is given. */
public record PageSources(Stores stores, boolean allowsNegativeZero) implements ConnectorPageSourceProvider {
    @Override
    public ConnectorPageSource createPageSource(
            ConnectorTransactionHandle transaction,
            ConnectorSession session,
            ConnectorSplit split,
            ConnectorTableHandle table,
            Optional<ConnectorTableCredentials> credentials,
            List<ColumnHandle> columns,
            DynamicFilter dynamicFilter,
            MemoryContext memory) {
        // The other side of a join may have narrowed what is wanted since the plan was made.
        ScanHandle handle = ((ScanHandle) table).where(dynamicFilter.getCurrentPredicate());
        if (handle.wanted().isNone()) {
            return new EmptyPageSource();
        }
        TableScan scan = new TableScan(
                handle.table(),
                columns.stream()
                        .map(column -> ((ColumnRef) column).in(handle.table()))
                        .toList(),
                Filter.ANY_ROW);
        SplitHandle slice = (SplitHandle) split;
        ConnectorPageSource pages = Failures.coded(() -> scan.wholeFileOf(stores, slice.split())
                .<ConnectorPageSource>map(file -> FilePages.open(
                        new ParquetBytes(scan.open(stores, file.split()), file.split()),
                        file,
                        scan,
                        slice,
                        handle.wanted(),
                        memory))
                .orElseGet(() -> new LanePages(
                        scan.columns(),
                        slice.from() == 0 ? scan.batches(stores, slice.split()) : BatchReader.empty(),
                        memory)));
        return allowsNegativeZero ? pages : new NegativeZeroGuard(pages, scan.columns());
    }
}
