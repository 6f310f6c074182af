package io.fedcat.cli.table;

import static io.fedcat.client.Blocking.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.model.Limits;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.History;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** A table's commits, one by one, for as long as they are asked for. */
final class Watch {
    /** Also how long a frozen node can hold us up. */
    private static final Duration WAIT = Duration.ofSeconds(5);

    private final FedcatClient catalog;
    private final TableName table;
    private final Consumer<String> warnings;
    private final Queue<History.Entry> unread = new ArrayDeque<>();
    private long through;

    Watch(FedcatClient catalog, TableName table, long after, Consumer<String> warnings) {
        this.catalog = catalog;
        this.table = table;
        this.through = after;
        this.warnings = warnings;
    }

    /** Waits for the next commit, also through a time without a majority. */
    History.Entry next() {
        while (unread.isEmpty()) {
            try {
                History more = await(catalog.changesAfter(table, through, Limits.PAGE_SIZE, WAIT));
                unread.addAll(more.entries());
                through = more.through();
            } catch (CatalogException e) {
                if (e.code() != ErrorCode.UNAVAILABLE) {
                    throw e;
                }
                warnings.accept(e.problem().message() + "; still trying");
            }
        }
        return unread.remove();
    }
}
