package io.fedcat.workers.move;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.cached.DamagedCacheException;
import io.fedcat.stores.core.cache.Cover;
import io.fedcat.stores.core.cache.TableCache;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.TableClient;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The cached files that one mover may hand off in place of its source's rows. */
final class MovableFiles {
    private final WorkerContext context;
    private final Route route;
    private final Set<String> damaged = new HashSet<>();

    MovableFiles(WorkerContext context, Route route) {
        this.context = context;
        this.route = route;
    }

    /** The oldest first. Only the file store that the cache lies beside has the same field ids. Nobody signs a file below level 13. */
    List<Cover.Piece> in(Table table) {
        Source log = table.source(route.from());
        boolean intoRows = table.source(route.to()).kind() == SourceKind.ROWS;
        if (TableCache.homeOf(table)
                        .filter(home -> intoRows || home.name().equals(route.to()))
                        .isEmpty()
                || !context.segmenting().handsOff(Schedule.shown(table, log.name()))
                || !new TableClient(context).level().has(FormatLevel.LEVEL_13)) {
            return List.of();
        }
        List<Cover.Piece> pieces = context.stores().cache(table).movable(table, log);
        damaged.retainAll(pieces.stream().map(piece -> piece.file().name()).collect(Collectors.toSet()));
        return pieces.stream()
                .filter(piece -> !damaged.contains(piece.file().name()))
                .toList();
    }

    void avoid(DamagedCacheException file) {
        damaged.add(file.fileName());
    }
}
