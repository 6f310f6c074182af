package io.fedcat.recovery;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.ChangeOp;
import io.fedcat.data.row.KeyReader;
import io.fedcat.data.row.Order;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.key.GraveFiles;
import io.fedcat.stores.core.key.GraveMap;
import io.fedcat.stores.core.key.KeyMap;
import io.fedcat.stores.core.key.Precedence;
import java.util.List;

/** The remembered deletes of a keyed table. A statement may add a row despite one, but an ingest of that row would change nothing. */
final class BuriedKeys {

    private final Projection columns;
    private final KeyReader keys;
    private final GraveMap graves;

    BuriedKeys(Stores stores, Table table) {
        Schema schema = table.schema();
        this.columns = Projection.of(table, table.editStore().orElseThrow(), KeyReader.columnsOf(schema));
        this.keys = new KeyReader(schema, columns.columns());
        this.graves = new GraveMap(new KeyMap(schema.orderColumns().size()));
        GraveFiles files = GraveFiles.of(stores, table);
        files.inForce().forEach(file -> files.read(file, graves::bury));
    }

    /** @param deciding has the {@link KeyReader#columnsOf} the table */
    boolean wouldRefuse(Row deciding) {
        try (BatchReader one = BatchReader.of(columns, RowReader.of(List.of(deciding)))) {
            Batch row = requireNonNull(one.next());
            Precedence.Change ingest = new Precedence.Change(ChangeOp.UPDATE, keys.order(row, 0), Order.NONE, -1);
            return Precedence.of(ingest, null, graves.get(keys.key(row, 0))) != Precedence.Verdict.WINS;
        }
    }
}
