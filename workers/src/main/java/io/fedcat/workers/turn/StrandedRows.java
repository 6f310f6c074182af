package io.fedcat.workers.turn;

import static io.fedcat.client.Blocking.await;

import io.fedcat.model.report.RowCounts.FormerSource;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.DataFile;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import io.fedcat.workers.WorkerContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds rows that moved, after the backup of an {@link Untouched} table, out of a source that the table does not have. Once a lost log is
 * detached or replaced, or where a log's former copy is whole, every store passes its survey, though the table would never show those
 * rows. Any worker's key may ask.
 */
public final class StrandedRows {
    private StrandedRows() {}

    /** The source that one such row came from. The table may have another of that name, or an earlier copy of it. */
    public static Optional<String> findSource(WorkerContext context, Table table) {
        List<Source> fileStores = ConfirmedRows.ownFileStores(table);
        if (!Untouched.is(table) || fileStores.isEmpty()) {
            return Optional.empty();
        }
        List<FormerSource> former =
                await(context.client().rowCounts(table.name())).formerSources();
        List<Supplier<RowReader>> parts = Stream.concat(
                        fileStores.stream().flatMap(files -> laterFiles(context, table, files)),
                        table.sources().stream()
                                .filter(source -> source.kind() == SourceKind.ROWS)
                                .flatMap(rows -> laterPositions(context, table, rows)))
                .toList();
        Map<String, LaneVector> logEnds = new HashMap<>();
        try (RowReader rows = RowReader.concat(parts, Supplier::get)) {
            for (Row row = rows.next(); row != null; row = rows.next()) {
                Origin origin = row.origin();
                if (lacksSourceOf(origin, context, table, former, logEnds)
                        && former.stream()
                                .noneMatch(some -> some.gave(origin.source(), origin.lane(), origin.position()))) {
                    return Optional.of(origin.source());
                }
            }
        }
        return Optional.empty();
    }

    /** @param logEnds as far as they have been asked for */
    private static boolean lacksSourceOf(
            Origin origin,
            WorkerContext context,
            Table table,
            List<FormerSource> former,
            Map<String, LaneVector> logEnds) {
        Source source = table.find(origin.source()).orElse(null);
        boolean hasDetachedOne = former.stream().anyMatch(some -> some.name().equals(origin.source()));
        if (source == null) {
            // A source that came after the backup is not waited for. Its rows may have been sent again, and a
            // salvage would double them.
            return table.schema().id() > table.restoredAt() && hasDetachedOne;
        }
        if (source.kind() != SourceKind.LOG) {
            return false;
        }
        // Attaching a log sets all its fields. Only a salvage can tell whether it is the one that had the name before.
        if (source.mapping().stream().allMatch(field -> field.since() > table.restoredAt())) {
            return hasDetachedOne;
        }
        LaneVector ends = logEnds.computeIfAbsent(
                source.name(),
                name -> context.stores().log(table, source).ends(source.lanes().count()));
        return origin.lane() >= ends.size() || origin.position() >= ends.get(origin.lane());
    }

    private static Stream<Supplier<RowReader>> laterFiles(WorkerContext context, Table table, Source files) {
        FileStore store = context.stores().files(table, files);
        Projection none = Projection.of(table, files, List.of());
        Set<String> shown = store.remains(files.files()).files().stream()
                .map(DataFile::path)
                .collect(Collectors.toSet());
        return store.fullestSnapshot(token -> token < table.restoredAt(), none).stream()
                .flatMap(spare -> spare.remains().files().stream())
                .filter(file -> !shown.contains(file.path()))
                .map(file -> () -> store.read(file, none));
    }

    private static Stream<Supplier<RowReader>> laterPositions(WorkerContext context, Table table, Source rows) {
        RowStore store = context.stores().rows(table, rows);
        Projection none = Projection.of(table, rows, List.of());
        return store.writtenAfterBackup(rows.lanes()).stream()
                .map(range -> () -> store.readSurvivors(range, true, none));
    }
}
