package io.fedcat.stores.iceberg.upkeep;

import io.fedcat.model.claim.FileToken;
import io.fedcat.model.table.FileBounds;
import io.fedcat.stores.KeptRows;
import io.fedcat.stores.Traces;
import io.fedcat.stores.dead.IssuedOrigins;
import io.fedcat.stores.dead.KeptDeaths;
import io.fedcat.stores.iceberg.cache.IcebergCache;
import io.fedcat.stores.iceberg.io.Layout;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.SupportsPrefixOperations;

/**
 * What restores and salvages do to a file store, and keep in it. {@link io.fedcat.stores.FileStore} describes each method.
 *
 * @param restoredAt that of the table for which the store was opened
 */
public record Takeovers(
        SupportsPrefixOperations io,
        Layout layout,
        long restoredAt,
        RestoreFence fence,
        IcebergCache cache,
        IcebergDeadFiles deadFiles,
        EditNotes editNotes) {
    private static final System.Logger LOG = System.getLogger(Takeovers.class.getName());

    public List<String> kept() {
        List<String> kept = new ArrayList<>(keptByMarks());
        int rescued = new RescuedFiles(io, layout).paths().size();
        if (rescued > 0) {
            kept.add("the %d files in %s are kept, with the lost rows that a salvage found in the cache"
                    .formatted(rescued, layout.rescued()));
        }
        return kept;
    }

    private List<String> keptByMarks() {
        return layout.attempt("list", () -> {
            long below = fence.keptBelow();
            LongSummaryStatistics sizes = (below == 0 ? Stream.<FileInfo>empty() : ownFiles())
                    .filter(file -> tokenOf(file) < below)
                    .mapToLong(FileInfo::size)
                    .summaryStatistics();
            String files =
                    "the %d files of %d bytes that a restore or a salvage found in %s are kept, whether or not the table uses them"
                            .formatted(sizes.getCount(), sizes.getSum(), layout.home());
            if (fence.hasMarkOfSalvage()) {
                return List.of(
                        files
                                + ". So is all that has moved out of the table's logs and row stores, which may be the only copy of lost rows");
            }
            return sizes.getCount() == 0 ? List.of() : List.of(files);
        });
    }

    public void readKept(FileBounds shown, long alsoBelow, KeptRows into) {
        layout.attempt("list", () -> {
            long below = Math.max(keptBelow(), alsoBelow);
            new KeptFiles(io, layout)
                    .read(
                            below,
                            below > 0 ? new Remains(io, layout).of(shown).files() : List.of(),
                            editNotes.discarded(),
                            into);
            return below;
        });
    }

    public Map<Long, KeptDeaths> keptDeaths(long alsoBelow, BiConsumer<String, String> unreadable) {
        return layout.attempt(
                "list",
                () -> new KeptDeadFiles(deadFiles, editNotes, unreadable)
                        .below(Math.max(Math.min(keptBelow(), restoredAt), alsoBelow)));
    }

    /** The token below which files are kept, or will be once a restored table takes the store over. */
    private long keptBelow() {
        return Math.max(fence.keptBelow(), fence.highest() < restoredAt ? restoredAt : 0);
    }

    public boolean isSalvaged() {
        return layout.attempt("list", fence::hasMarkOfSalvage);
    }

    public void noteDiscarded(FileBounds shown) {
        layout.attempt("discard in", () -> {
            long below = fence.keptBelow();
            if (below > 0) {
                editNotes.noteDiscarded(
                        below,
                        new KeptFiles(io, layout)
                                .list(below, new Remains(io, layout).of(shown).files(), (givenUpUnseen, why) -> {})
                                .keySet());
            }
            return below;
        });
    }

    public void discardKept(long version) {
        layout.attempt("discard in", () -> {
            fence.admit(version);
            atFormerLocations(former -> former.removeKeepMarks(version));
            editNotes.deleteBefore(fence.highest());
            new RescuedFiles(io, layout).paths().forEach(io::deleteFile);
            fence.removeKeepMarks(version);
            return version;
        });
    }

    public Traces traces(long restore) {
        return layout.attempt(
                "list",
                () -> withoutLaterCopies(ownFiles())
                        .map(file -> new Traces(
                                Optional.of(Instant.ofEpochMilli(file.createdAtMillis()))
                                        .filter(time -> tokenOf(file) < restore),
                                tokenOf(file)))
                        .reduce(new Traces(Optional.empty(), fence.highest()), Traces::plus));
    }

    /** A dead file's copy that a collector has written again has its first writer's token, and so says nothing of that writer. Nor do masks. */
    private Stream<FileInfo> withoutLaterCopies(Stream<FileInfo> files) {
        return files
                .filter(file -> !file.location().endsWith(IcebergMaskFiles.ENDING))
                .collect(Collectors.toMap(
                        file -> file.location().endsWith(IcebergDeadFiles.TWIN)
                                ? layout.metadataDirectory()
                                        + Layout.nameOf(file.location()).replace(IcebergDeadFiles.TWIN, "")
                                : file.location(),
                        file -> file,
                        BinaryOperator.minBy(Comparator.comparingLong(FileInfo::createdAtMillis))))
                .values()
                .stream();
    }

    private Stream<FileInfo> ownFiles() {
        return layout.directories().stream()
                .flatMap(directory ->
                        StreamSupport.stream(io.listPrefix(directory).spliterator(), false))
                .filter(file -> tokenOf(file) > 0);
    }

    private static long tokenOf(FileInfo file) {
        return FileToken.of(file.location()).orElse(0);
    }

    public void fenceBelow(long token) {
        layout.attempt("fence", () -> {
            if (fence.highest() < token) {
                cache.deleteBefore(token);
                fence.raise(token);
            }
            return token;
        });
    }

    public void beginRestore(long token, IssuedOrigins ofBackup) {
        layout.attempt("fence", () -> {
            if (fence.highest() < token) {
                editNotes.noteBeginning(token, ofBackup);
                atFormerLocations(former -> former.raiseWithoutMark(token));
            }
            return token;
        });
    }

    /** One that is left out is never freed, which loses nothing. */
    private void atFormerLocations(Consumer<RestoreFence> step) {
        for (FormerLocation former : FormerLocation.allOf(io, layout)) {
            try {
                FormerLocation.requireThere(io, former.layout());
                if (former.isOfTheCatalogOf(fence) && !former.isSamePlaceAs(layout)) {
                    step.accept(new RestoreFence(io, former.layout()));
                }
            } catch (RuntimeException e) {
                // Each FileIO has exceptions of its own.
                LOG.log(
                        System.Logger.Level.WARNING,
                        "Could not reach " + former.layout().home() + ": " + e);
            }
        }
    }
}
