package io.fedcat.recovery;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.row.Origin;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.bad.BadRecord;
import io.fedcat.stores.bad.BadRecordFiles;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.dead.IssuedOrigins;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.bad.SeenRecords;
import io.fedcat.workers.edit.Editor;
import io.fedcat.workers.turn.ConfirmedRows;
import io.fedcat.workers.turn.TableClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The bad records that a table had set aside at one moment. */
public final class KeptBadRecords {
    private final WorkerContext context;
    private final Set<Long> liveTokens;
    private final Table table;
    private final Predicate<Origin> wasSaved;

    /** A record that a killed publisher had set aside may have become a row, and then have died as one. */
    private final Predicate<Origin> wasScreened;

    private @Nullable String doubt;
    private final BadRecordFiles files;
    private final List<String> names;
    private final List<BadRecordFiles> ofLostNamesakes;
    private final NavigableMap<Long, IssuedOrigins> backups = new TreeMap<>();

    /** Each deletes one file. */
    private final List<Runnable> settled = new ArrayList<>();

    public KeptBadRecords(WorkerContext context) {
        this.context = context;
        TableClient catalog = new TableClient(context);
        Table first = catalog.table();
        // On an empty mount point there would seem to be none.
        context.stores().requireMarker(first, Editor.homeOf(first));
        this.files = context.stores().files(first, Editor.homeOf(first)).badRecords();
        // In this order, a listed file's writer either is still live, or has saved all that it ever will before the
        // cut.
        this.names = files.names();
        this.liveTokens = catalog.claims().stream().map(Claim::token).collect(Collectors.toSet());
        this.table = catalog.table();
        this.ofLostNamesakes = new TableRecovery(context).badRecordsOfLostNamesakes();
        if (table.restoredAt() > 0) {
            backups.putAll(context.stores()
                    .files(table, Editor.homeOf(table))
                    .savedEdits()
                    .beginnings());
        }
        this.wasSaved = deadIn(table.edits().ofOrigins());
        this.wasScreened = deadIn(
                table.edits().ofOrigins().stream().filter(DeadFile::wasScreened).toList());
    }

    /** Why the records may include some that were published as rows after all. */
    public Optional<String> doubt() {
        return Optional.ofNullable(doubt);
    }

    /**
     * Passes on each record once, and returns their number.
     *
     * @param onUnreadable is told of each file that cannot be read. The others are read all the same.
     */
    public long forEach(Consumer<BadRecord> action, Consumer<MissingDataException> onUnreadable) {
        try {
            files.requireAll();
        } catch (MissingDataException e) {
            onUnreadable.accept(e);
        }
        SeenRecords seen = new SeenRecords(ambiguousOrigins());
        for (String name : names) {
            List<BadRecord> all;
            try {
                all = files.read(name);
            } catch (MissingDataException e) {
                if (!isUnderWay(name)) {
                    onUnreadable.accept(e);
                }
                continue;
            }
            List<BadRecord> saved = all.stream()
                    .filter(record -> (name.contains(DeadFile.SCREENED) ? wasScreened : wasSaved).test(record.origin())
                            || wasLostByARestore(name, record.origin()))
                    .toList();
            for (BadRecord record : saved) {
                if (seen.add(record)) {
                    action.accept(record);
                }
            }
            // What was set aside after the backup of a restored table may have no other copy.
            boolean isWhole = saved.size() == all.size() && (doubt == null || !isUnderWay(name));
            if (isWhole || (!isUnderWay(name) && tokenOf(name) >= table.restoredAt())) {
                settled.add(() -> files.delete(name));
            }
        }
        ofLostNamesakes.forEach(lost -> forEachOf(lost, seen, action, onUnreadable));
        return seen.count();
    }

    /** Those that several records have. Before a restore, the name in one may have stood for another log. */
    private DeadSet ambiguousOrigins() {
        if (ofLostNamesakes.isEmpty() && names.stream().allMatch(name -> tokenOf(name) >= table.restoredAt())) {
            return DeadSet.NONE;
        }
        DeadSet.Builder all = new DeadSet.Builder();
        DeadSet.Builder repeated = new DeadSet.Builder();
        BiConsumer<BadRecordFiles, String> count = (store, name) -> {
            try {
                store.read(name).stream()
                        .map(BadRecord::origin)
                        .filter(origin -> !all.add(origin))
                        .forEach(repeated::add);
            } catch (MissingDataException reportedWhenItIsListed) {
                // None of its records is passed on.
            }
        };
        names.forEach(name -> count.accept(files, name));
        ofLostNamesakes.forEach(lost -> lost.names().forEach(name -> count.accept(lost, name)));
        return repeated.build();
    }

    private void forEachOf(
            BadRecordFiles lost,
            SeenRecords seen,
            Consumer<BadRecord> action,
            Consumer<MissingDataException> onUnreadable) {
        for (String name : lost.names()) {
            try {
                lost.read(name).stream().filter(seen::add).forEach(action);
                settled.add(() -> lost.delete(name));
            } catch (MissingDataException e) {
                onUnreadable.accept(e);
            }
        }
    }

    /** Whether the record came after the backup that was restored, and the table will never meet it again. */
    private boolean wasLostByARestore(String file, Origin origin) {
        Map.Entry<Long, IssuedOrigins> backup = backups.higherEntry(tokenOf(file));
        return tokenOf(file) < table.restoredAt()
                && (backup == null || !backup.getValue().showed(origin))
                && table.find(origin.source())
                        .filter(log -> log.kind() == SourceKind.LOG)
                        .map(log -> origin.lane() < log.lanes().count()
                                && origin.position() < log.lanes().start().get(origin.lane()))
                        .orElse(true);
    }

    /** Deletes the files whose records {@link #forEach} has passed on, and those of commits that were never saved. */
    public void discard() {
        // To a catalog that has gone back, a saved commit looks like one that never was.
        ConfirmedRows.requireShown(context, table, Editor.homeOf(table), new TableClient(context).version());
        settled.forEach(Runnable::run);
        settled.clear();
    }

    /** The records have no other copy, so a lost dead file must not hide them. */
    private Predicate<Origin> deadIn(List<DeadFile> deadFiles) {
        try {
            return context.stores().deadRows().of(table, deadFiles)::contains;
        } catch (MissingDataException e) {
            doubt = e.getMessage();
            return origin -> true;
        }
    }

    private boolean isUnderWay(String name) {
        return liveTokens.contains(tokenOf(name));
    }

    private static long tokenOf(String name) {
        return FileToken.of(name).orElse(0);
    }
}
