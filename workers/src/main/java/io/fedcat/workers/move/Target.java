package io.fedcat.workers.move;

import io.fedcat.model.error.Problem;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.Turn;
import java.util.Optional;

/** The writing side of a hand-off. */
interface Target {
    /** The most positions that one hand-off should take. */
    long mostPositions();

    /** Writes the copy's rows and commits it, under a move claim's turn. Gives the refusal, if any. */
    Optional<Problem> receive(Turn turn, Copy copy);

    /**
     * The same, but the rows come from the first of a plan's cached files, or from all.
     *
     * @throws io.fedcat.stores.cached.DamagedCacheException if one of them cannot be used
     */
    Optional<Problem> receive(Turn turn, Copy copy, CachedPlan plan);

    static Target of(WorkerContext context, Table table, Route route) {
        route.requireIn(table);
        context.stores().ownLocations().require(table, table.source(route.to()));
        return table.source(route.to()).kind() == SourceKind.FILES
                ? new IntoFiles(context, table, route)
                : new IntoRows(context, route);
    }
}
