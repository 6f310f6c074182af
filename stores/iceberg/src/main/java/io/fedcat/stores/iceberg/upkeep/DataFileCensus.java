package io.fedcat.stores.iceberg.upkeep;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.util.Slices;
import io.fedcat.model.claim.FileToken;
import io.fedcat.stores.StoreThreads;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.iceberg.metadata.Listing;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** Compares the data files that manifests name with what the store's own listing shows. One object serves one check. */
public final class DataFileCensus {
    /** Each may hold the entries of one manifest. */
    static final StoreThreads READERS = new StoreThreads("manifest-reader", 8);

    private static final StoreThreads ASKERS = new StoreThreads("file-census", 16);

    /** More are found sooner by a listing. */
    private static final int MOST_ASKED_FOR = 5000;

    private static final int MANIFESTS_AT_ONCE = 8;

    private final SupportsPrefixOperations io;
    private final Layout layout;

    /** The lengths by name, for each directory. A source that was relocated has files at its former locations too. */
    private final Map<String, Map<String, Long>> listed = new HashMap<>();

    /** The data directories of those that have been asked whether they are there. */
    private final Set<String> formerLocations = new HashSet<>();

    public DataFileCensus(SupportsPrefixOperations io, Layout layout) {
        this.io = io;
        this.layout = layout;
    }

    /** Returns how many files the manifests have. */
    public long requireAll(List<Listing> manifests) {
        long count = 0;
        for (List<Listing> some : Slices.of(manifests, each -> 1, MANIFESTS_AT_ONCE)) {
            for (List<DataFile> files : READERS.map(some, each -> each.bareFiles(DataFile::copyWithoutStats))) {
                files.forEach(this::require);
                count += files.size();
            }
        }
        return count;
    }

    /** As {@link #requireAll}, without the manifests and the files whose tokens are old. */
    public long requireAllBut(List<Listing> manifests, LongPredicate isOld) {
        Predicate<String> isNew = path -> FileToken.of(path).stream().noneMatch(isOld);
        List<DataFile> files = READERS
                .map(
                        manifests.stream()
                                .filter(each -> isNew.test(each.manifest().path()))
                                .toList(),
                        each -> each.bareFiles(DataFile::copyWithoutStats).stream()
                                .filter(file -> isNew.test(file.location()))
                                .toList())
                .stream()
                .flatMap(List::stream)
                .toList();
        // The listing has the last word on any that is in doubt.
        if (files.size() > MOST_ASKED_FOR
                || ASKERS.map(files, this::answersRight).contains(false)) {
            files.forEach(this::require);
        }
        return manifests.stream()
                .map(Listing::manifest)
                .flatMap(manifest -> Stream.of(manifest.addedFilesCount(), manifest.existingFilesCount()))
                .mapToLong(count -> Objects.requireNonNullElse(count, 1))
                .sum();
    }

    private boolean answersRight(DataFile file) {
        String path = layout.resolve(file.location());
        try {
            return !layout.isDataDirectoryAnywhere(directoryOf(path))
                    || io.newInputFile(path).getLength() == file.fileSizeInBytes();
        } catch (RuntimeException e) {
            // Each FileIO has exceptions of its own.
            OutOfReachException.rethrowFrom(e);
            return false;
        }
    }

    /**
     * Whether the store still has a data file.
     *
     * @throws MissingDataException if it has another length
     */
    boolean isLeft(DataFile file) {
        String path = layout.resolve(file.location());
        if (!layout.isDataDirectoryAnywhere(directoryOf(path))) {
            // fedcat did not write it, and may have no right to list where it lies.
            return true;
        }
        Long length = lengthsIn(directoryOf(path)).get(Layout.nameOf(path));
        if (length != null && length != file.fileSizeInBytes()) {
            throw differs(file, length.toString());
        }
        if (length == null && !layout.isOwn(path) && formerLocations.add(directoryOf(path))) {
            FormerLocation.requireThere(io, layout.around(directoryOf(path)));
        }
        return length != null;
    }

    boolean has(String path) {
        String resolved = layout.resolve(path);
        return namesIn(directoryOf(resolved)).contains(Layout.nameOf(resolved));
    }

    public Set<String> namesIn(String directory) {
        return lengthsIn(directory).keySet();
    }

    private void require(DataFile file) {
        if (!isLeft(file)) {
            throw differs(file, "no such file");
        }
    }

    private MissingDataException differs(DataFile file, String found) {
        return new MissingDataException(
                "expected the file %s to have %d bytes; found %s. Restore it from a copy. If there is none: fedcat salvage TABLE"
                        .formatted(layout.resolve(file.location()), file.fileSizeInBytes(), found));
    }

    Map<String, Long> lengthsIn(String directory) {
        return listed.computeIfAbsent(directory, this::list);
    }

    private static String directoryOf(String path) {
        return path.substring(0, path.lastIndexOf('/') + 1);
    }

    private Map<String, Long> list(String directory) {
        Map<String, Long> lengths = new HashMap<>();
        try {
            io.listPrefix(directory).forEach(file -> lengths.put(Layout.nameOf(file.location()), file.size()));
        } catch (StoreException e) {
            throw e;
        } catch (RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new StoreException("could not list " + directory, e);
        }
        return lengths;
    }
}
