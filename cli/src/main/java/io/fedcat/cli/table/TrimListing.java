package io.fedcat.cli.table;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.Grid;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.hold.Holder;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.collect.Trimming;
import io.fedcat.workers.turn.TableClient;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What {@code table trim} found: the tables that hold a log, and whether collectors may now trim it on their word. */
record TrimListing(String source, List<Holder> holders, boolean permitted) {
    /**
     * @param named null for the table's only log
     * @param confirmed whether the operator has said that no other table reads it
     * @param released those whose holds end first, if so
     */
    static TrimListing of(WorkerContext context, @Nullable String named, boolean confirmed, List<TableName> released) {
        List<String> logs = new TableClient(context)
                .table().sources().stream()
                        .filter(source -> source.kind() == SourceKind.LOG)
                        .map(Source::name)
                        .toList();
        if (named == null ? logs.size() != 1 : !logs.contains(named)) {
            throw ExitCode.USAGE.failure(
                    "expected the name of a log; %s has %s".formatted(context.table(), logs.isEmpty() ? "none" : logs));
        }
        String log = named == null ? logs.get(0) : named;
        if (confirmed) {
            released.forEach(other -> Trimming.release(context, log, other));
        }
        List<Holder> holders = new ArrayList<>();
        boolean permitted = Trimming.permit(context, log, found -> {
            holders.addAll(found);
            return confirmed;
        });
        if (confirmed && !permitted) {
            throw ExitCode.FAILED.failure(
                    "the log's holds were lost just now. Run each table's publisher, and try again");
        }
        return new TrimListing(log, holders, permitted);
    }

    Grid grid() {
        Grid grid = new Grid("TABLE", "CATALOG");
        holders.forEach(holder -> grid.row(holder.table(), holder.catalogId()));
        return grid;
    }
}
