package io.fedcat.workers.fold;

import io.fedcat.model.change.Fold;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.row.Projection;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.turn.TableClient;
import io.fedcat.workers.turn.Turn;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a file store's cut small and its files large. A round takes the listed manifests into the snapshot, and then
 * rewrites one group of small files. Movers go on adding manifests meanwhile.
 */
public final class Folder extends Worker {
    public static final Duration DEFAULT_EVERY = Duration.ofSeconds(10);
    public static final long DEFAULT_TARGET_BYTES = 128L << 20;

    private final TableClient catalog;
    private final String source;
    private final long targetBytes;
    private final boolean rewrites;

    /** The last snapshot that had nothing worth compacting. Remembering it spares an idle table the claims. */
    private @Nullable Snapshot settled;

    /** @param targetBytes the size of file to compact towards; 0 to leave files as they are */
    public Folder(WorkerContext context, String source, Duration every, long targetBytes) {
        this(context, source, every, targetBytes, false);
    }

    /** @param rewrites whether to write again the files in which stock engines would lose rows */
    public Folder(WorkerContext context, String source, Duration every, long targetBytes, boolean rewrites) {
        super(context, every);
        this.rewrites = rewrites;
        this.catalog = new TableClient(context);
        this.source = source;
        this.targetBytes = targetBytes;
    }

    @Override
    public boolean round() {
        FileBounds bounds = catalog.table().source(source).writableFiles();
        if (bounds.manifests().isEmpty() && toCompact(bounds).isEmpty()) {
            return false;
        }
        Optional<Turn> taken = Turn.tryTake(context, source, ClaimKind.WRITE, LaneSet.NONE);
        if (taken.isEmpty()) {
            return false;
        }
        try (Turn turn = taken.get()) {
            Table table = turn.table();
            return fold(turn, table) && compact(turn, turn.table());
        }
    }

    /** Returns whether nothing was refused. */
    private boolean fold(Turn turn, Table table) {
        FileBounds bounds = table.source(source).files();
        if (bounds.manifests().isEmpty()) {
            return true;
        }
        Snapshot folded = store(table).fold(turn.token(), columns(table), bounds);
        return swap(
                turn,
                table,
                bounds.manifests(),
                folded,
                "folded " + bounds.manifests().size() + " manifests");
    }

    /** Returns whether files were rewritten. */
    private boolean compact(Turn turn, Table table) {
        Optional<Snapshot> base = toCompact(table.source(source).files());
        Optional<Snapshot> compacted = base.flatMap(snapshot -> rewritten(turn, table, snapshot));
        if (compacted.isEmpty()) {
            base.ifPresent(snapshot -> settled = snapshot);
            return false;
        }
        return swap(turn, table, List.of(), compacted.get(), "compacted small files");
    }

    private Optional<Snapshot> rewritten(Turn turn, Table table, Snapshot base) {
        FileStore store = store(table);
        Optional<Snapshot> compacted =
                targetBytes > 0 ? store.compact(turn.token(), columns(table), base, targetBytes) : Optional.empty();
        return compacted.isEmpty() && rewrites ? store.rewriteMisread(turn.token(), columns(table), base) : compacted;
    }

    private Optional<Snapshot> toCompact(FileBounds bounds) {
        return Optional.ofNullable(bounds.snapshot())
                .filter(snapshot -> (targetBytes > 0 || rewrites) && !snapshot.equals(settled));
    }

    private boolean swap(Turn turn, Table table, List<Manifest> takenIn, Snapshot next, String what) {
        Snapshot base = table.source(source).files().snapshot();
        long rows = takenIn.stream().mapToLong(Manifest::rows).sum();
        turn.report(Step.STAGED, rows, what);
        Fold fold = new Fold(
                table.name(),
                source,
                turn.token(),
                table.schema().id(),
                base == null ? null : base.id(),
                takenIn.stream().map(Manifest::path).toList(),
                next.id(),
                next.metadata());
        return turn.commit(List.of(fold), rows, what).isEmpty();
    }

    private FileStore store(Table table) {
        return context.stores().files(table, table.source(source));
    }

    private Projection columns(Table table) {
        return Projection.all(table, table.source(source));
    }
}
