package io.fedcat.harness.torture.workload.rows;

import static java.util.Objects.requireNonNull;

import io.fedcat.client.FedcatClient;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.harness.torture.history.Event.ChangesRead;
import io.fedcat.harness.torture.history.Event.Sent;
import io.fedcat.harness.torture.history.Recorder;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.table.TableName;
import io.fedcat.scan.changes.ChangeCursor;
import io.fedcat.scan.changes.Changes;
import io.fedcat.stores.Stores;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A job that follows a table's changes with one cursor, as {@code fedcat changes} does. */
public final class ChangeFollower {
    private final Recorder recorder;
    private final FedcatClient client;
    private final Stores stores;
    private final TableName table;
    private @Nullable ChangeCursor cursor;

    public ChangeFollower(Recorder recorder, FedcatClient client, Stores stores, TableName table) {
        this.recorder = recorder;
        this.client = client;
        this.stores = stores;
        this.table = table;
    }

    /** Says whether the run succeeded. One that fails keeps the cursor. */
    public synchronized boolean run() {
        long after = cursor == null ? 0 : cursor.version();
        try (Changes changes = new Changes(client, stores, table, cursor);
                RowReader added = changes.added()) {
            List<Sent.Entry> rows =
                    added.toList().stream().map(ChangeFollower::entryOf).toList();
            cursor = changes.next();
            recorder.record(new ChangesRead(table, after, cursor.version(), rows, changes.mayLackCorrections()));
            return true;
        } catch (CatalogException | StoreException underAFault) {
            return false;
        }
    }

    private static Sent.Entry entryOf(Row row) {
        return new Sent.Entry((Long) requireNonNull(row.get(0)), (Long) requireNonNull(row.get(2)), (Long) row.get(1));
    }
}
