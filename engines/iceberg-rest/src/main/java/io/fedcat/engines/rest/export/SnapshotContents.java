package io.fedcat.engines.rest.export;

import io.fedcat.data.row.Projection;
import io.fedcat.engines.rest.export.MisreadValueFinder.Misread;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.core.cache.Cover;
import io.fedcat.stores.core.cache.CoverExtension;
import io.fedcat.stores.iceberg.IcebergStore;
import io.fedcat.stores.parquet.Copy;
import io.fedcat.stores.parquet.FileField;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.io.SupportsPrefixOperations;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The files that hold the rows of one cut.
 *
 * @param base what was looked up in the stores, for this cut or for one a moment earlier
 * @param cover the rows that are not in the base's manifests, but for the misfits
 * @param written those of its pieces that were written after the base was found
 * @param misread values of all the files that only some engines get wrong
 */
record SnapshotContents(
        Table table, Base base, Cover cover, List<Cover.Piece> written, Masks masks, List<Misread> misread) {
    /**
     * @param found the cut for which it was searched
     * @param foundAtNanos when the search for it began
     * @param store the table's own file store
     * @param manifests of all file stores
     * @param copies the paths that they list in place of some data files' own
     * @param copiedBytes the lengths of the copies, by their paths
     * @param cachedCopies what is listed in place of the cached files at some paths
     * @param listsOldFiles whether a Python caller gets files that lack a field, or have it in a narrower type, as too large to be copied
     * @param tail what has all rows outside the file stores, if the cache is not used. It cannot be extended.
     */
    record Base(
            Table table,
            Table found,
            long foundAtNanos,
            IcebergStore store,
            Projection columns,
            Schema schema,
            List<ExportedManifest> manifests,
            Map<String, String> copies,
            Map<String, Long> copiedBytes,
            Map<String, CachedFile> cachedCopies,
            List<MisfitFile> misfits,
            boolean listsOldFiles,
            QuietTail.@Nullable Written tail) {
        Base with(Table withMoreFiles, List<ExportedManifest> all) {
            return new Base(
                    withMoreFiles,
                    found,
                    foundAtNanos,
                    store,
                    columns,
                    schema,
                    all,
                    copies,
                    copiedBytes,
                    cachedCopies,
                    misfits,
                    listsOldFiles,
                    tail);
        }

        /** What the manifests list for one of the file stores' files. */
        Copy.Stored listed(String path, long bytes) {
            String listed = copies.getOrDefault(path, path);
            return new Copy.Stored(listed, copiedBytes.getOrDefault(listed, bytes));
        }

        /** Completes once the files that the search has written are stored. */
        CompletableFuture<Void> durable() {
            return tail == null
                    ? CompletableFuture.completedFuture(null)
                    : tail.files().durable();
        }

        Duration age() {
            return Duration.ofNanos(System.nanoTime() - foundAtNanos);
        }
    }

    /** A version that has all the files. It is earlier than the cut's if they show rows where those were before a hand-off or a fold. */
    long versionOfFiles() {
        return (RowsKept.inSamePlaces(base.found(), table) ? table : base.found()).changedAt();
    }

    List<CachedFile> cachedFiles() {
        return Stream.concat(cover.files().stream(), base.misfits().stream().map(MisfitFile::file))
                .map(file -> base.cachedCopies().getOrDefault(file.path(), file))
                .toList();
    }

    /** By the paths that are listed. */
    Map<String, RoaringBitmap> listedMasks() {
        Map<String, RoaringBitmap> listed = masks.all();
        base.cachedCopies()
                .forEach((path, copy) ->
                        Optional.ofNullable(listed.remove(path)).ifPresent(mask -> listed.put(copy.path(), mask)));
        return listed;
    }

    /**
     * The contents of a later cut, on the same base. The caller must have asked {@link RowsKept}.
     *
     * @param io through which to write the files that nobody has written yet
     */
    SnapshotContents extendedTo(Table later, Stores stores, SupportsPrefixOperations io) {
        return withNoNewDeaths(later, stores, io).withDeathsSince(this, stores);
    }

    /** The first half of {@link #extendedTo}. No caller may be shown the result before {@link #withDeathsSince} has agreed with it. */
    SnapshotContents withNoNewDeaths(Table later, Stores stores, SupportsPrefixOperations io) {
        AddedRows edited = AddedRows.between(table, later, base);
        CoverExtension.Result result = new CoverExtension(
                        stores, table, later, base.store().icebergCache().through(io))
                .of(cover);
        Cover extended = result.cover();
        List<Cover.Piece> allWritten = Stream.concat(
                        written.stream().filter(extended.pieces()::contains), result.written().stream())
                .toList();
        Set<String> known =
                cover.pieces().stream().map(piece -> piece.file().path()).collect(Collectors.toSet());
        List<CachedFile> added = extended.files().stream()
                .filter(file -> !known.contains(file.path()))
                .toList();
        List<Misread> found = new MisreadValueFinder().inEach(io, added, FileField.of(base.columns()));
        return new SnapshotContents(
                later,
                edited.base(),
                extended,
                allWritten,
                masks.withNoNewDeaths(stores, later, extended),
                Stream.concat(
                                misread.stream(),
                                Stream.concat(found.stream(), edited.misread().stream())
                                        .filter(each ->
                                                each.isCertain() || !each.rows().isEmpty()))
                        .toList());
    }

    /** The paths of those written files whose masks {@link #withDeathsSince} may make from the stored file. */
    Stream<String> writtenToBeRead(SnapshotContents earlier) {
        Set<String> clean = withoutDeadRows(earlier);
        return written.stream()
                .filter(piece ->
                        !clean.contains(piece.source()) || piece.sieve().hidesRows())
                .map(piece -> piece.file().path());
    }

    /** The second half. The files that are {@link #writtenToBeRead} must be durable. */
    SnapshotContents withDeathsSince(SnapshotContents earlier, Stores stores) {
        Masks found = hasTheDeadFilesOf(earlier)
                ? masks.forCover(stores, table, cover, withoutDeadRows(earlier))
                : Masks.of(stores, table, base, cover);
        // Only those of new files are judged. An earlier one may stand for other files' too.
        int known = earlier.misread.size();
        Map<String, RoaringBitmap> dead = known == misread.size() ? Map.of() : found.all();
        Stream<Misread> live = misread.stream().skip(known).filter(each -> {
            RoaringBitmap mask = dead.get(each.found().file());
            return mask == null || !mask.contains(each.rows());
        });
        return new SnapshotContents(
                table,
                base,
                cover,
                written,
                found,
                Stream.concat(earlier.misread.stream(), live).toList());
    }

    /**
     * The row stores of which an earlier cut with the same dead files showed no dead row, and which no mover feeds. What they have gained
     * since are new origins, which cannot be dead, so their new files need not be read.
     */
    private Set<String> withoutDeadRows(SnapshotContents earlier) {
        Set<String> clean = table.sources().stream()
                .filter(source -> source.kind() == SourceKind.ROWS && hasTheDeadFilesOf(earlier))
                .map(Source::name)
                .collect(Collectors.toCollection(HashSet::new));
        table.sources().stream().map(Source::move).filter(Objects::nonNull).forEach(move -> clean.remove(move.to()));
        earlier.cover.pieces().stream()
                .filter(piece -> earlier.masks.cached().containsKey(piece.file().path()))
                .forEach(piece -> clean.remove(piece.source()));
        return clean;
    }

    private boolean hasTheDeadFilesOf(SnapshotContents earlier) {
        return earlier.table.edits().dead().equals(table.edits().dead());
    }
}
