package io.fedcat.workers.correct;

import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.Table;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.Turn;
import org.jspecify.annotations.Nullable;

/**
 * Keeps editors waiting, by holding the edit claim. Each edit refuses the corrections that are under way, so a stream of them would starve
 * a corrector. It takes the hold only once an edit has got ahead of it.
 */
final class EditorHold implements AutoCloseable {
    private final WorkerContext context;
    private @Nullable Turn turn;

    EditorHold(WorkerContext context) {
        this.context = context;
    }

    static boolean isForAnEditor(Problem refusal) {
        return refusal.code() == ErrorCode.BOUND_BEHIND || refusal.code() == ErrorCode.CLAIM_HELD;
    }

    /** A corrector that may not edit goes on without it. */
    void take(Table table) {
        close();
        try {
            turn = table.editStore()
                    .map(home -> Turn.awaitToCorrect(context, home.name()))
                    .orElse(null);
        } catch (CatalogException e) {
            if (e.code() != ErrorCode.FORBIDDEN && e.code() != ErrorCode.LEVEL_TOO_LOW) {
                throw e;
            }
        }
    }

    @Override
    public void close() {
        if (turn != null) {
            turn.close();
            turn = null;
        }
    }
}
