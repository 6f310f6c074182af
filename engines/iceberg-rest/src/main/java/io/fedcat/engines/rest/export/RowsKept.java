package io.fedcat.engines.rest.export;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.core.cache.Cover;
import io.fedcat.stores.core.cache.CoverExtension;
import io.fedcat.stores.iceberg.metadata.NextSnapshot;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Tells from two cuts alone whether a snapshot may ignore the hand-offs and folds between them, and go on showing those rows where
 * they were. Any doubt says no.
 */
final class RowsKept {
    private RowsKept() {}

    /** Whether the later cut has the same columns and stores, has taken back no position, and has no row that an edit has revived. */
    static boolean onlyBoundsAdvanced(Table earlier, Table later) {
        return earlier.changedAt() <= later.changedAt()
                && earlier.schema().id() == later.schema().id()
                && earlier.edits().written() <= later.edits().written()
                && earlier.edits().resetAt() == later.edits().resetAt()
                && earlier.sources().size() == later.sources().size()
                && IntStream.range(0, later.sources().size())
                        .allMatch(i -> onlyBoundsAdvanced(
                                earlier.sources().get(i), later.sources().get(i)));
    }

    /** Whether the earlier cut's file stores keep their files for as long as the later cut is pinned. Only a fold ends a file's use. */
    static boolean filesStay(Table earlier, Table later, long oldestHeld) {
        return oldestHeld <= earlier.changedAt()
                || later.sources().stream()
                        .filter(source -> source.kind() == SourceKind.FILES)
                        .allMatch(source -> Objects.equals(
                                source.files().snapshot(),
                                earlier.source(source.name()).files().snapshot()));
    }

    /** Whether no hand-off and no fold lies between two cuts of which {@link #onlyBoundsAdvanced} holds. */
    static boolean inSamePlaces(Table earlier, Table later) {
        return filesStay(earlier, later, Long.MAX_VALUE)
                && later.sources().stream()
                        .filter(source -> source.kind() != SourceKind.FILES)
                        .allMatch(source -> source.lanes()
                                .start()
                                .equals(earlier.source(source.name()).lanes().start()));
    }

    /**
     * Whether the file stores have gained exactly as many rows as edits have added, and as have left the logs and row stores. Then none has gone to a row store,
     * where the snapshot would show it a second time, and none was given up. A log that {@linkplain CoverExtension#movesIntoRows moves into a row store} must have given the files none.
     *
     * @param cover of the later cut, and of all that has left since the earlier one
     */
    static boolean allWentToFiles(Table earlier, Table later, Cover cover) {
        long balance = earlier.edits().written() - later.edits().written();
        for (Source source : later.sources()) {
            Source before = earlier.source(source.name());
            if (source.kind() == SourceKind.FILES) {
                balance += rowsAdded(before.files(), source.files());

            } else if (CoverExtension.movesIntoRows(later, source)) {
                // The cover has dropped those rows, so none may have gone to files against the policy.
                if (!before.lanes().start().equals(source.lanes().start()) && !haveSameFiles(earlier, later)) {
                    return false;
                }
            } else if (!before.lanes().start().equals(source.lanes().start())) {
                for (Cover.Piece piece : cover.pieces()) {
                    long left = piece.source().equals(source.name())
                                    && !piece.sieve().isPatch()
                            ? positionsLeft(piece, before, source)
                            : 0;
                    long positions =
                            piece.ranges().stream().mapToLong(LaneRange::length).sum();
                    if (left == positions) {
                        balance -= piece.file().rows();
                    } else if (left == 0 || piece.file().rows() == positions) {
                        balance -= left;
                    } else {
                        return false;
                    }
                }
            }
        }
        return balance == 0;
    }

    private static boolean onlyBoundsAdvanced(Source earlier, Source later) {
        if (!earlier.name().equals(later.name())
                || !Objects.equals(earlier.move(), later.move())
                || !earlier.location().equals(later.location())) {
            return false;
        }
        if (later.kind() == SourceKind.FILES) {
            return (earlier.showsAttachedTable() || later.showsAttachedTable())
                    ? earlier.files().equals(later.files())
                    : lastSalvageOf(earlier.files()).equals(lastSalvageOf(later.files()));
        }
        LaneBounds then = earlier.lanes();
        LaneBounds now = later.lanes();
        return then.count() == now.count()
                && Objects.equals(then.identity(), now.identity())
                && IntStream.range(0, now.count())
                        .allMatch(lane -> then.start().get(lane) <= now.start().get(lane)
                                && then.end().get(lane) <= now.end().get(lane));
    }

    private static boolean haveSameFiles(Table earlier, Table later) {
        return later.sources().stream()
                .filter(source -> source.kind() == SourceKind.FILES)
                .allMatch(source ->
                        source.files().equals(earlier.source(source.name()).files()));
    }

    private static String lastSalvageOf(FileBounds files) {
        return files.snapshot() == null
                ? ""
                : NextSnapshot.lastSalvageIn(files.snapshot().metadata());
    }

    private static long rowsAdded(FileBounds earlier, FileBounds later) {
        if (earlier.manifests().equals(later.manifests())) {
            return 0;
        }
        Set<Manifest> known = new HashSet<>(earlier.manifests());
        return later.manifests().stream()
                .filter(manifest -> !known.contains(manifest))
                .mapToLong(Manifest::rows)
                .sum();
    }

    private static long positionsLeft(Cover.Piece piece, Source earlier, Source later) {
        return piece.ranges().stream()
                .map(range -> range.onFrom(earlier.lanes().start().get(range.lane()))
                        .upTo(later.lanes().start().get(range.lane())))
                .mapToLong(range -> Math.max(0, range.length()))
                .sum();
    }
}
