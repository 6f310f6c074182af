package io.fedcat.workers.publish;

import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.model.change.Edit;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.bad.SettingAside;
import io.fedcat.workers.edit.StagedEdit;
import io.fedcat.workers.turn.ConfirmedRows;
import io.fedcat.workers.turn.TableClient;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes the edits by which a publisher, under one claim, publishes bad records dead. */
public final class Screening {
    private final WorkerContext context;
    private final String log;
    private final long token;
    /** Its own token, and those of earlier publishers. Another live publisher's files are left to that one. */
    private @Nullable Set<Long> absorbable;

    Screening(WorkerContext context, String log, long token) {
        this.context = context;
        this.log = log;
        this.token = token;
    }

    /**
     * For a salvage that publishes a log that sets bad records aside.
     *
     * @param ranges those that the commit's publish will show
     * @return the edit that must follow that publish, if any
     */
    public static Optional<Edit> of(
            WorkerContext context, Table table, Source log, long token, List<LaneRange> ranges) {
        Source home = table.editStore().orElseThrow();
        // The salvage has looked at the store, and may be giving up the very files by which others know it.
        Table withoutFiles = table.with(home.with(home.files().with(null, List.of())));
        SettingAside bad = SettingAside.screening(context.stores(), withoutFiles, log.name(), token);
        Projection columns = Projection.all(table, log).asking(bad);
        for (LaneRange range : ranges) {
            try (BatchReader rows = context.stores().log(table, log).batches(range, columns)) {
                while (rows.next() != null) {
                    // Only the bad records are wanted.
                }
            }
        }
        DeadSet origins = bad.save();
        return origins.isEmpty()
                ? Optional.empty()
                : Optional.of(new Screening(context, log.name(), token).write(table, origins));
    }

    /** @param bad positions that the same commit publishes, at least one */
    Edit edit(Table table, DeadSet bad) {
        ConfirmedRows.requireWritable(context, table, table.editStore().orElseThrow(), token);
        return write(table, bad);
    }

    private Edit write(Table table, DeadSet bad) {
        Source home = table.editStore().orElseThrow();
        List<DeadFile> screened =
                table.edits().dead().stream().filter(DeadFile::wasScreened).toList();
        Set<Long> tokens = absorbable(screened);
        List<DeadFile> absorbed = StagedEdit.absorbedAmong(
                bad.size(),
                screened.stream()
                        .filter(file -> tokens.contains(tokenOf(file)))
                        .sorted(Comparator.comparingLong(DeadFile::origins).reversed())
                        .toList());
        DeadFile dead = context.stores()
                .files(table, home)
                .deadFiles()
                .writeScreened(token, bad.plus(context.stores().deadRows().of(table, absorbed)));
        return new Edit(
                table.name(),
                home.name(),
                token,
                table.schema().id(),
                0,
                0,
                absorbed.stream().map(DeadFile::path).toList(),
                dead,
                null,
                0,
                false,
                log);
    }

    private Set<Long> absorbable(List<DeadFile> screened) {
        if (absorbable == null) {
            Set<Long> ended = screened.stream().map(Screening::tokenOf).collect(Collectors.toCollection(HashSet::new));
            new TableClient(context).claims().forEach(claim -> ended.remove(claim.token()));
            ended.add(token);
            absorbable = ended;
        }
        return absorbable;
    }

    private static long tokenOf(DeadFile file) {
        return FileToken.of(file.path()).orElseThrow();
    }
}
