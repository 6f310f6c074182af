package io.fedcat.workers.collect;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.ConfirmedRows;
import io.fedcat.workers.turn.TableClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The proof that every store of a table holds what a cut says. While one is down, lacks something or is not the one that was written
 * to, what the others still hold may be the only copy of some rows.
 *
 * @param rowsInFiles how many rows the cut shows in each of the table's own file stores, by source
 */
record Survey(WorkerContext context, Table table, long lastToken, Map<String, Long> rowsInFiles) {
    /**
     * Surveys the stores, and first takes over any that a restore's check never saw. If one fails, it reports why and gives nothing.
     *
     * @param table read after the retention, so that it shows every hand-off whose source is to be freed
     */
    static Optional<Survey> of(WorkerContext context, Table table, Retention retention, SurveyScope scope) {
        scope.beginRound(table);
        long lastToken = retention.lastToken();
        Map<String, Long> rowsInFiles = new HashMap<>();
        // A catalog that went back would otherwise blame a trimmed log, and the way out of that error loses rows.
        List<Source> files = ConfirmedRows.ownFileStores(table);
        boolean passed = passesEach(
                        context,
                        table,
                        table.sources(),
                        source -> context.stores().makeRoomToCollect(table, source))
                && passesEach(
                        context,
                        table,
                        table.sources(),
                        source -> context.stores().takeOverIfRestored(table, source))
                && passesEach(context, table, files, source -> {
                    ConfirmedRows.requireShown(context, table, source, lastToken);
                    rowsInFiles.put(
                            source.name(), context.stores().files(table, source).count(source.files()));
                })
                && passesEach(
                        context,
                        table,
                        table.sources(),
                        source -> ConfirmedRows.requireRevisionsShown(context, table, source))
                && passesEach(context, table, table.sources(), source -> {
                    if (files.contains(source)) {
                        scope.requireFiles(context.stores().files(table, source), source);
                    } else {
                        context.stores().requireSound(table, source);
                    }
                });
        return passed ? Optional.of(new Survey(context, table, lastToken, Map.copyOf(rowsInFiles))) : Optional.empty();
    }

    /** Leaves each file store its counts of rows and bad records, which must precede freeing their other copies. Returns whether all took it. */
    boolean confirm() {
        // Without a marker, a row store that was never written may be an empty mount point.
        table.sources().stream()
                .filter(source -> source.kind() == SourceKind.FILES || !source.isUnwritten())
                .forEach(source -> context.stores().postNamePlate(table, source));
        try {
            rowsInFiles.forEach((source, rows) ->
                    context.stores().files(table, table.source(source)).confirm(lastToken, rows));
            if (table.edits().any()) {
                context.stores()
                        .files(table, table.editStore().orElseThrow())
                        .savedEdits()
                        .note(lastToken, table.edits());
            }
            return true;
        } catch (StoreException e) {
            context.reportFailure(new StoreException("freed no rows or records of " + table.name(), e));
            return false;
        }
    }

    private static boolean passesEach(
            WorkerContext context, Table table, List<Source> sources, Consumer<Source> check) {
        for (Source source : sources) {
            try {
                check.accept(source);
            } catch (StoreException e) {
                context.reportFailure(new StoreException(
                        "collected nothing of %s, because of '%s'".formatted(context.table(), source.name()),
                        new TableClient(context).causeOf(e, table)));
                return false;
            }
        }
        return true;
    }
}
