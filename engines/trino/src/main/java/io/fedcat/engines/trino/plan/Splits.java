package io.fedcat.engines.trino.plan;

import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.engines.trino.handles.Failures;
import io.fedcat.engines.trino.handles.SplitHandle;
import io.fedcat.stores.Stores;
import io.trino.spi.connector.ConnectorSplit;
import io.trino.spi.connector.ConnectorSplitSource;
import io.trino.spi.connector.DynamicFilterSnapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists a scan's splits as Trino asks for them, so that workers start before a long history has been listed. */
public final class Splits implements ConnectorSplitSource {
    private final TableScan scan;
    private final Stores stores;
    private @Nullable Stream<Split> listing;
    private Iterator<Split> waiting = Collections.emptyIterator();
    private volatile boolean finished;

    public Splits(TableScan scan, Stores stores) {
        this.scan = scan;
        this.stores = stores;
    }

    @Override
    public synchronized CompletableFuture<List<ConnectorSplit>> getNextBatch(int most, DynamicFilterSnapshot dynamic) {
        return CompletableFuture.completedFuture(finished ? List.of() : Failures.coded(() -> next(most)));
    }

    @Override
    public boolean isFinished() {
        return finished;
    }

    @Override
    public synchronized void close() {
        finished = true;
        if (listing != null) {
            listing.close();
        }
    }

    private List<ConnectorSplit> next(int most) {
        if (listing == null) {
            listing = scan.splitsThroughCache(stores);
            waiting = listing.iterator();
        }
        List<ConnectorSplit> batch = new ArrayList<>();
        while (batch.size() < most && waiting.hasNext()) {
            SplitHandle.slicesOf(waiting.next()).forEach(batch::add);
        }
        finished = !waiting.hasNext();
        return batch;
    }
}
