package io.fedcat.workers.move;

import io.fedcat.model.Limits;
import io.fedcat.model.change.Destination;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.RowReader;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.Turn;
import java.util.Optional;

/** Streams rows into new files, which one manifest lists. */
final class IntoFiles implements Target {
    /** Seconds of work, so that a backlog is cleared in steps that each end well within their cut's pin. */
    private static final long MAX_POSITIONS = 4_000_000;

    private final WorkerContext context;
    private final String name;

    IntoFiles(WorkerContext context, Table table, Route route) {
        this.context = context;
        this.name = route.to();
        if (table.source(name).files().manifests().size() >= Limits.MANIFESTS_PER_SOURCE) {
            // The catalog would refuse the hand-off, and each try would leave orphans.
            throw ErrorCode.TOO_MANY_MANIFESTS.exception("'%s' takes no more hand-offs until a folder runs", name);
        }
    }

    @Override
    public long mostPositions() {
        return MAX_POSITIONS;
    }

    @Override
    public Optional<Problem> receive(Turn turn, Copy copy) {
        Source source = copy.table().source(name);
        FileStore files = context.stores().files(copy.table(), source);
        Destination into;
        try (RowReader rows = RowReader.concat(copy.planned(), copy::read)) {
            into = files.write(turn.token(), Projection.all(copy.table(), source), rows)
                    .<Destination>map(manifest -> new Destination.ToFiles(name, manifest.path(), manifest.rows()))
                    .orElseGet(Destination.Nowhere::new);
        }
        return copy.commit(into, name);
    }
}
