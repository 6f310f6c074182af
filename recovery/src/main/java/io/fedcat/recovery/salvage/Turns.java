package io.fedcat.recovery.salvage;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.ConfirmedRows;
import io.fedcat.workers.turn.TableClient;
import io.fedcat.workers.turn.Turn;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Every write, move and edit claim on a table. While they are held, no bound of it changes. */
final class Turns implements AutoCloseable {
    private record Key(String source, ClaimKind kind) {}

    private final Map<Key, Turn> turns = new HashMap<>();

    private Turns() {}

    /** The file stores come last, so that their tokens are above those of all the files that a mover may still write. */
    static Turns seize(WorkerContext context, Table table) {
        Turns all = new Turns();
        try {
            for (Source source : table.sources()) {
                if (source.kind() != SourceKind.FILES) {
                    all.seize(context, source, ClaimKind.WRITE);
                    all.seize(context, source, ClaimKind.MOVE);
                }
            }
            if (table.editStore().isPresent()
                    && new TableClient(context).level().has(FormatLevel.LEVEL_12)) {
                all.seize(context, table.editStore().orElseThrow(), ClaimKind.EDIT);
            }
            ConfirmedRows.ownFileStores(table).forEach(source -> all.seize(context, source, ClaimKind.WRITE));
            return all;
        } catch (RuntimeException e) {
            all.close();
            throw e;
        }
    }

    long token(Source source, ClaimKind kind) {
        return Objects.requireNonNull(turns.get(new Key(source.name(), kind))).token();
    }

    /** Any of them, to commit with. */
    Turn any() {
        return turns.values().iterator().next();
    }

    @Override
    public void close() {
        turns.values().forEach(Turn::close);
    }

    private void seize(WorkerContext context, Source source, ClaimKind kind) {
        Turn turn = Turn.seize(context, source.name(), kind);
        turns.put(new Key(source.name(), kind), turn);
        // Walking a large store takes long, and an operator is watching.
        turn.rest();
    }
}
