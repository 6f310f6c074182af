package io.fedcat.workers.move;

import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.model.Limits;
import io.fedcat.model.change.Destination;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.cached.MovingFile;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.ConfirmedRows;
import io.fedcat.workers.turn.TableClient;
import io.fedcat.workers.turn.Turn;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;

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
        return receive(turn, copy, (files, columns) -> {
            try (BatchReader rows = BatchReader.concat(copy.planned(), copy::read)) {
                return files.write(turn.token(), columns, rows);
            }
        });
    }

    @Override
    public Optional<Problem> receive(Turn turn, Copy copy, CachedPlan plan) {
        return receive(turn, copy, (files, columns) -> {
            List<MovingFile> cached = copy.beginWith(plan);
            Optional<Manifest> written = files.writeCached(turn.token(), columns, cached);
            copy.count(cached, written.map(Manifest::rows).orElse(0L));
            return written;
        });
    }

    private Optional<Problem> receive(
            Turn turn, Copy copy, BiFunction<FileStore, Projection, Optional<Manifest>> write) {
        Source source = copy.table().source(name);
        FileStore files = context.stores().files(copy.table(), source);
        requireSameStore(copy.table(), turn.token());
        Optional<Manifest> written = write.apply(files, Projection.all(copy.table(), source));
        // A copy takes a while, and the volume may have gone or come back meanwhile. A fold may have replaced the files
        // of
        // the copy's cut too, so this takes a new one. If the store was relocated or detached, the commit is refused
        // anyway.
        new TableClient(context)
                .tableUnlessDropped()
                .filter(now -> now.id() == copy.table().id())
                .filter(now -> now.find(name)
                        .filter(same -> same.location().equals(source.location()))
                        .isPresent())
                .ifPresent(now -> requireSameStore(now, turn.token()));
        written.ifPresent(manifest -> files.requireSameStore(new FileBounds(null, List.of(manifest))));
        Destination into = written.<Destination>map(
                        manifest -> new Destination.ToFiles(name, manifest.path(), manifest.rows()))
                .orElseGet(Destination.Nowhere::new);
        return copy.commit(into, name);
    }

    /** A write would create the store's directory anew, on whatever disk the path leads to. */
    private void requireSameStore(Table table, long token) {
        ConfirmedRows.requireWritable(context, table, table.source(name), token);
    }
}
