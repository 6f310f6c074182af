package io.fedcat.engines.trino.plan;

import io.fedcat.client.FedcatClient;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.GrowingCut;
import io.fedcat.engines.splits.HeldCut;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.engines.trino.handles.ScanHandle;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.trino.spi.predicate.TupleDomain;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** What one query reads: its own cut, and the earlier versions that it names. They stay pinned until it ends. */
public final class Query {
    private record Earlier(TableName table, long version) {}

    private final FedcatClient client;
    private final GrowingCut own;
    private final Map<Earlier, HeldCut> earlier = new HashMap<>();
    private boolean ended;

    Query(FedcatClient client) {
        this.client = client;
        this.own = new GrowingCut(client);
    }

    static IllegalStateException ended() {
        return new IllegalStateException("expected a running query; found that it has ended");
    }

    /** Empty if there is no such table. */
    synchronized Optional<ScanHandle> plan(TableName name, OptionalLong version) {
        if (ended) {
            throw ended();
        }
        return Names.unless(
                        ErrorCode.UNKNOWN_TABLE,
                        () -> version.isPresent() ? at(name, version.getAsLong()) : own.plan(name))
                .map(table -> new ScanHandle(table, version.isPresent() ? null : own, version, TupleDomain.all()));
    }

    public synchronized TableScan scan(ScanHandle handle) {
        Table table = handle.scanned();
        return TableScan.of(table).where(Pushdown.filterOf(handle.wanted(), table));
    }

    synchronized void end() {
        ended = true;
        own.close();
        earlier.values().forEach(HeldCut::close);
    }

    private Table at(TableName name, long version) {
        return earlier.computeIfAbsent(
                        new Earlier(name, version),
                        key -> CutSource.at(client, version).take(List.of(name)))
                .cut()
                .table();
    }
}
