package io.fedcat.recovery.salvage;

import io.fedcat.client.Blocking;
import io.fedcat.data.row.Origin;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.Edit;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.report.RestoreList;
import io.fedcat.model.report.RowCounts;
import io.fedcat.model.table.Author;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadFiles;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.dead.IssuedOrigins;
import io.fedcat.stores.dead.SavedEdits;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.TableClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Stands in for the dead files of a backup that the lost catalog has merged into later ones, and then collected. Those have all of their origins, so no deleted row
 * comes back. They also have the backup's rows that were deleted or updated after it, whose new versions an export gives.
 *
 * @param replacements by whether they are of bad records, the origins that take the place of the lost files of that kind
 */
record LaterDeaths(Table table, List<DeadFile> lost, Map<Boolean, DeadSet> replacements) {
    /** It is empty unless the store's notes prove that the later files have all that is lost. */
    static Optional<LaterDeaths> find(WorkerContext context, Table table, List<DeadFile> lost) {
        if (lost.isEmpty()
                || lost.stream().anyMatch(file -> FileToken.of(file.path()).orElse(0) >= table.restoredAt())) {
            return Optional.empty();
        }
        FileStore store = context.stores().files(table, table.editStore().orElseThrow());
        IssuedOrigins backup = store.savedEdits().beginnings().get(table.restoredAt());
        Edits last = store.savedEdits().lastOf(historyOfBackup(context, table)).orElse(null);
        if (backup == null
                || last == null
                || SavedEdits.Counts.of(table.edits()).exceed(SavedEdits.Counts.of(last))
                || last.resetAt() > table.edits().count()
                || store.deadFiles().lost(last).stream().anyMatch(file -> !file.holdsGraves())) {
            return Optional.empty();
        }
        Set<String> names = Stream.concat(
                        table.sources().stream().map(Source::name),
                        new TableClient(context)
                                .rowCounts().stream()
                                        .flatMap(counts -> counts.formerSources().stream())
                                        .map(RowCounts.FormerSource::name))
                .collect(Collectors.toSet());
        // Nothing says how far a source had come that was detached before the backup, but it gave no rows after it.
        Predicate<Origin> wasInBackup = origin -> backup.showed(origin)
                || (names.contains(origin.source())
                        && backup.has(origin).isEmpty()
                        && !backup.published().containsKey(origin.source())
                        && table.find(origin.source()).isEmpty());
        if (table.sources().stream()
                .anyMatch(source ->
                        source.kind() == SourceKind.LOG && !backup.published().containsKey(source.name()))) {
            return Optional.empty();
        }
        DeadSet left = context.stores()
                .deadRows()
                .of(table, table.edits().without(lost).ofOrigins());
        Map<Boolean, DeadSet> replacements = new TreeMap<>();
        for (boolean screened : lost.stream().map(DeadFile::wasScreened).collect(Collectors.toSet())) {
            DeadSet.Builder shared = new DeadSet.Builder();
            context.stores()
                    .deadRows()
                    .of(table, ofKind(screened, last.ofOrigins()))
                    .minus(left)
                    .forEach(origin -> {
                        if (wasInBackup.test(origin)) {
                            shared.add(origin);
                        }
                    });
            DeadSet found = shared.build();
            if (found.size()
                    < ofKind(screened, lost).stream()
                            .mapToLong(DeadFile::origins)
                            .sum()) {
                return Optional.empty();
            }
            replacements.put(screened, found);
        }
        return Optional.of(new LaterDeaths(table, lost, replacements));
    }

    private static long historyOfBackup(WorkerContext context, Table table) {
        return Blocking.await(context.client().cluster().restores(null)).restores().stream()
                .mapToLong(RestoreList.Restore::version)
                .filter(version -> table.id() < version && version < table.restoredAt())
                .max()
                .orElse(0);
    }

    /** @param token of the edit claim */
    List<Edit> stage(Stores stores, long token, FormatLevel level) {
        Source home = table.editStore().orElseThrow();
        DeadFiles files = stores.files(table, home).deadFiles();
        List<Edit> edits = new ArrayList<>();
        replacements.forEach((screened, origins) -> {
            Edit edit = new Edit(
                    table.name(),
                    home.name(),
                    token,
                    table.schema().id(),
                    table.edits().count() + edits.size(),
                    0,
                    ofKind(screened, lost).stream().map(DeadFile::path).toList(),
                    screened ? files.writeScreened(token, origins) : files.write(token, origins),
                    null,
                    0,
                    true,
                    null);
            edits.add(level.has(FormatLevel.LEVEL_14) ? edit.by(Author.STATEMENT) : edit);
        });
        return edits;
    }

    private static List<DeadFile> ofKind(boolean screened, List<DeadFile> files) {
        return files.stream().filter(file -> file.wasScreened() == screened).toList();
    }
}
