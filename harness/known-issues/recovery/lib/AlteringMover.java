import io.fedcat.client.FedcatClient;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.Turn;
import java.util.List;

/** AlteringMover TABLE VALUE: hands the log's first record off to the files, with that value in its second column. */
final class AlteringMover {
    public static void main(String[] arguments) {
        try (FedcatClient client = FedcatClient.connect(System.getenv("FEDCAT_URL"));
                Stores stores = new Stores()) {
            WorkerContext context = WorkerContext.of(client, stores, TableName.parse(arguments[0]), "other-mover");
            try (Turn turn = Turn.await(context, "log", ClaimKind.MOVE, LaneSet.of(0))) {
                Table table = turn.table();
                Source files = table.source("files");
                LaneRange range = LaneRange.of(0, 0, 1);
                Row row = TableScan.of(table).read(stores, new Split.OfLane("log", range)).toList().get(0);
                Row altered = Row.of(row.origin(), row.position(), row.values().get(0), arguments[1]);
                Manifest copy = stores.files(table, files)
                        .write(turn.token(), Projection.all(table, files), RowReader.of(List.of(altered)))
                        .orElseThrow();
                Destination into = new Destination.ToFiles("files", copy.path(), 1);
                HandOff handOff = new HandOff(table.name(), "log", turn.token(), table.schema().id(), List.of(range), into);
                turn.commit(List.of(handOff), 1, "").ifPresent(refusal -> {
                    throw new IllegalStateException(refusal.toString());
                });
            }
        }
    }
}
