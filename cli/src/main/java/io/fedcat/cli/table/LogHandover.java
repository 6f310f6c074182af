package io.fedcat.cli.table;

import io.fedcat.client.FedcatClient;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.publish.Joining;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** What follows the commit that detaches a log, or attaches it again. The commit is saved, so a failure here is only a warning. */
record LogHandover(FedcatClient catalog, TableName name, String user, Consumer<String> notes) {
    private static final Duration BRIEFLY = Duration.ofSeconds(5);

    /** Movers raise the starts until the moment of the commit, so any that the operator noted earlier may be too low. */
    void tellFinalStarts(String source, long detachedAt) {
        try {
            catalog.cutAt(detachedAt - 1, List.of(name), user, BRIEFLY)
                    .join()
                    .table()
                    .find(source)
                    .filter(log -> log.kind() == SourceKind.LOG)
                    .ifPresent(log -> notes.accept("To attach this log again, give it start: "
                            + log.lanes().start()));
        } catch (CatalogException | CompletionException e) {
            notes.accept("warning: could not read where the source's lanes started: " + e.getMessage());
        }
    }

    /** A log that resumes shows records before any publisher has given the table a hold on them. */
    void holdResumedRecords(String source) {
        try (Stores stores = new Stores()) {
            Table table = catalog.cut(name).join().table();
            Source log = table.source(source);
            LaneBounds lanes = log.lanes();
            if (!lanes.start().equals(lanes.end())) {
                Joining.join(WorkerContext.of(catalog, stores, name, user), table, log);
            }
            if (lanes.revision().size() > 0) {
                stores.log(table, log).check(lanes);
            }
        } catch (StoreException | CatalogException | CompletionException e) {
            notes.accept("warning: the log is attached, but cannot be used yet: " + e.getMessage());
        }
    }
}
