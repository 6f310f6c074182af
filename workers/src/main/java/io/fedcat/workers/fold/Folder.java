package io.fedcat.workers.fold;

import io.fedcat.data.error.FencedException;
import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Projection;
import io.fedcat.model.change.Fold;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.schema.RowLayout;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.core.StoredMasks;
import io.fedcat.workers.Goal;
import io.fedcat.workers.Sleep;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.layout.Arranger;
import io.fedcat.workers.turn.Activity;
import io.fedcat.workers.turn.TableClient;
import io.fedcat.workers.turn.Turn;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a file store's cut small and its files large. A round takes the listed manifests into the snapshot, and then
 * rewrites one group of small files, or of files with many dead rows. Movers go on adding manifests meanwhile.
 */
public final class Folder extends Worker {
    public static final Duration DEFAULT_EVERY = Duration.ofSeconds(10);
    public static final long DEFAULT_TARGET_BYTES = 128L << 20;

    /** A search for deaths that nobody has settled goes on in the next round, so that folds do not wait for it. */
    private static final Duration LONGEST_SEARCH = Duration.ofSeconds(20);

    private final TableClient catalog;
    private final String source;
    private final long targetBytes;
    private final boolean rewrites;
    private final DeadShare deadShare;
    private final PlainReaders plainReaders;
    private final StoredMasks.Settling settling;

    /** What a compaction depends on. */
    private record Seen(Snapshot snapshot, Edits edits) {}

    /** The last snapshot that had nothing worth compacting. Remembering it spares an idle table the claims. */
    private @Nullable Seen settled;

    /** Whether the last round may have had work, and found the claim taken. */
    private boolean isHeldUp;

    /** Only a pool's folder has one. Any other does all that waits. */
    private @Nullable FoldPace pace;

    private Optional<Sleep> sleep = Optional.empty();

    /** For a pool. */
    public static Folder paced(WorkerContext context, String source, FoldPace pace) {
        Folder folder = new Folder(context, source, DEFAULT_EVERY, DEFAULT_TARGET_BYTES);
        folder.pace = pace;
        return folder;
    }

    /** @param targetBytes the size of file to compact towards; 0 to leave files as they are */
    public Folder(WorkerContext context, String source, Duration every, long targetBytes) {
        this(context, source, every, targetBytes, false);
    }

    /** @param rewrites whether to write again the files in which stock engines would lose rows */
    public Folder(WorkerContext context, String source, Duration every, long targetBytes, boolean rewrites) {
        this(context, source, every, targetBytes, rewrites, DeadShare.A_FIFTH);
    }

    public Folder(
            WorkerContext context,
            String source,
            Duration every,
            long targetBytes,
            boolean rewrites,
            DeadShare deadShare) {
        super(context, every);
        this.deadShare = deadShare;
        this.rewrites = rewrites;
        this.catalog = new TableClient(context);
        this.plainReaders = new PlainReaders(context.stores(), catalog, deadShare.isOfAPurge());
        this.settling = context.stores().deadRows().stored().settling();
        this.source = source;
        this.targetBytes = targetBytes;
    }

    @Override
    public boolean round() {
        isHeldUp = false;
        sleep = Optional.empty();
        Table before = catalog.table();
        if (pace == null) {
            return work(before);
        }
        if (pace.isDue(before)) {
            if (work(before)) {
                return true;
            }
            // Only what it has looked at counts as done, and an edit may have come since.
            Table after = catalog.table();
            if (isHeldUp || !after.edits().equals(before.edits()) || hasWork(after, before)) {
                return false;
            }
            pace.noteDone(after);
            before = after;
        }
        sleep = pace.sleep(before);
        return false;
    }

    @Override
    public Optional<Sleep> sleep() {
        return sleep;
    }

    /** Whether a round that began with one cut has left any of its work, as after a refusal. */
    private boolean hasWork(Table after, Table before) {
        List<Manifest> waited = before.source(source).files().manifests();
        return after.source(source).files().manifests().stream().anyMatch(waited::contains)
                || toCompact(after).isPresent()
                || plainReaders.mustChange(after, after.source(source));
    }

    private boolean work(Table before) {
        if (before.source(source).writableFiles().manifests().isEmpty()
                && toCompact(before).isEmpty()
                && !plainReaders.mustChange(before, before.source(source))) {
            return false;
        }
        Optional<Turn> taken = Turn.tryTake(context, source, ClaimKind.WRITE, LaneSet.NONE);
        if (taken.isEmpty()) {
            isHeldUp = true;
            return false;
        }
        try (Turn turn = taken.get()) {
            boolean compacted;
            try {
                if (!fold(turn, turn.table())) {
                    return false;
                }
                compacted = compact(turn, turn.table());
            } catch (StoreException failure) {
                closeDespite(failure, turn);
                throw failure;
            }
            closeOrOpen(turn, turn.table());
            return compacted;
        }
    }

    /** A file that no round can rewrite must not keep the snapshot open for ever. */
    private void closeDespite(StoreException failure, Turn turn) {
        if (failure instanceof OutOfReachException || failure instanceof FencedException) {
            return;
        }
        try {
            closeOrOpen(turn, turn.table());
        } catch (StoreException | CatalogException too) {
            failure.addSuppressed(too);
        }
    }

    private void closeOrOpen(Turn turn, Table table) {
        if (plainReaders.mustChange(table, table.source(source))) {
            Snapshot base = Objects.requireNonNull(table.source(source).files().snapshot());
            boolean closes = !store(table).isClosedToPlainReaders(base);
            Snapshot next = store(table).closedToPlainReaders(turn.token(), columns(table), base, closes);
            swap(
                    turn,
                    table,
                    List.of(),
                    next,
                    (closes ? "closed" : "opened") + " the snapshot to plain Iceberg readers");
        }
    }

    @Override
    protected Goal goal() {
        Set<Manifest> waiting =
                Set.copyOf(catalog.table().source(source).writableFiles().manifests());
        return () -> catalog.table().source(source).files().manifests().stream()
                        .filter(waiting::contains)
                        .count()
                + (isHeldUp ? 1 : 0);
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

    private boolean settle(Table table) {
        long until = System.nanoTime() + LONGEST_SEARCH.toNanos();
        return settling.advance(table, table.source(source), () -> {
            Activity.ofThisThread().step();
            return System.nanoTime() - until < 0;
        });
    }

    /** Returns whether files were rewritten, or deaths are left to settle first. */
    private boolean compact(Turn turn, Table table) {
        Optional<Snapshot> base = toCompact(table);
        if (base.isPresent() && !settle(table)) {
            return true;
        }
        Optional<Snapshot> compacted = base.flatMap(snapshot -> rewritten(turn, table, snapshot));
        if (compacted.isEmpty()) {
            base.ifPresent(snapshot -> settled = new Seen(snapshot, table.edits()));
            return false;
        }
        return swap(turn, table, List.of(), compacted.get(), "compacted files");
    }

    private Optional<Snapshot> rewritten(Turn turn, Table table, Snapshot base) {
        FileStore store = store(table);
        List<DataFile> withDead = deadShare.filesOf(context.stores(), table, table.source(source), targetBytes);
        if (!withDead.isEmpty()) {
            return Optional.of(store.dropDead(
                    turn.token(),
                    columns(table),
                    base,
                    withDead,
                    context.stores().deadRows().of(table)));
        }
        if (deadShare.isOfAPurge()) {
            return store.scrubbedAt(base).isPresent()
                    ? Optional.empty()
                    : Optional.of(store.scrub(turn.token(), columns(table), base));
        }
        Optional<Snapshot> compacted = targetBytes > 0 ? compacted(turn.token(), table, base) : Optional.empty();
        return compacted.isEmpty() && rewrites ? store.rewriteMisread(turn.token(), columns(table), base) : compacted;
    }

    private Optional<Snapshot> compacted(long token, Table table, Snapshot base) {
        RowLayout layout = table.schema().layout();
        return layout == null
                ? store(table).compact(token, columns(table), base, targetBytes)
                : new Arranger(store(table), table, table.source(source), layout).compact(token, base, targetBytes);
    }

    private Optional<Snapshot> toCompact(Table table) {
        return Optional.ofNullable(table.source(source).files().snapshot())
                .filter(snapshot ->
                        (targetBytes > 0 || rewrites) && !new Seen(snapshot, table.edits()).equals(settled));
    }

    private boolean swap(Turn turn, Table table, List<Manifest> takenIn, Snapshot next, String what) {
        Snapshot base = table.source(source).files().snapshot();
        long rows = takenIn.stream().mapToLong(Manifest::rows).sum();
        try {
            context.stores().deadRows().stored().carry(table, table.source(source), next);
        } catch (StoreException leftToTheSearch) {
            // Folds must go on without masks. Settling them reports what is wrong.
        }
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
