package io.fedcat.stores.iceberg.metadata;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.stores.iceberg.io.BytesAtHand;
import io.fedcat.stores.parquet.bounded.BoundedAvroIO;
import io.fedcat.stores.parquet.bounded.HeapBudget;
import io.fedcat.stores.parquet.bounded.HeapRoom;
import io.fedcat.stores.parquet.bounded.TooLargeException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.util.PropertyUtil;

/**
 * One manifest, ready to be read. Avro takes a file that was cut short for a shorter list, so each list is checked
 * against the count of rows that whatever points to it has.
 */
public record Listing(FileIO io, ManifestFile manifest, Map<Integer, PartitionSpec> specs) {
    private static final List<String> WITHOUT_RANGES =
            List.of("file_path", "file_format", "partition", "record_count", "file_size_in_bytes");

    private static final long BYTES_PER_FILE = 1024;

    public static Listing loose(FileIO io, String path, long rows) {
        try {
            ManifestFile manifest =
                    new LooseManifest(path, io.newInputFile(path).getLength(), rows);
            return new Listing(io, manifest, Map.of(0, PartitionSpec.unpartitioned()));
        } catch (RuntimeException e) {
            throw MissingDataException.unlessOutOfReach("could not read " + path, e);
        }
    }

    /** As {@link #loose} and then {@link #fetched}, in one request. */
    public static Listing fetchLoose(FileIO io, String path, long rows) {
        return loose(fetch(io, path), path, rows);
    }

    /** The same manifest in the heap, for whoever reads both its header and its files. */
    public Listing fetched() {
        return io instanceof BytesAtHand held && held.path().equals(manifest.path())
                ? this
                : new Listing(fetch(io, manifest.path()), manifest, specs);
    }

    static BytesAtHand fetch(FileIO io, String path) {
        try (InputStream in = io.newInputFile(path).newStream()) {
            return BytesAtHand.ofWhole(io, path, new HeapBudget(path).readAll(in));
        } catch (TooLargeException e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            throw MissingDataException.unlessOutOfReach("could not read " + path, e);
        }
    }

    /** The manifests of a snapshot, the newest first. */
    static List<Listing> of(FileIO io, Snapshot snapshot, IntFunction<PartitionSpec> specs) {
        return of(io, snapshot, specs, false);
    }

    /** Those that list a delete file. */
    public static List<ManifestFile> deleteManifests(FileIO io, Snapshot snapshot) {
        try {
            return snapshot.deleteManifests(BoundedAvroIO.forKeeping(io)).stream()
                    .filter(some -> some.hasAddedFiles() || some.hasExistingFiles())
                    .toList();
        } catch (StoreException e) {
            throw e;
        } catch (RuntimeException e) {
            throw MissingDataException.unlessOutOfReach(
                    "could not read the manifest list " + snapshot.manifestListLocation(), e);
        }
    }

    /** @param mayHaveDeletes whether the snapshot is an attached one, whose delete files the caller applies */
    public static List<Listing> of(
            FileIO io, Snapshot snapshot, IntFunction<PartitionSpec> specs, boolean mayHaveDeletes) {
        List<Listing> listings;
        FileIO bounded = BoundedAvroIO.forKeeping(io);
        try {
            if (!mayHaveDeletes && !deleteManifests(io, snapshot).isEmpty()) {
                throw new StoreException(
                        "expected no delete files in snapshot %s; found some. Attach it with 'fedcat table attach-iceberg'"
                                .formatted(snapshot.snapshotId()));
            }
            listings = snapshot.dataManifests(bounded).stream()
                    .map(manifest -> new Listing(
                            io, manifest, Map.of(manifest.partitionSpecId(), specs.apply(manifest.partitionSpecId()))))
                    .toList();
        } catch (StoreException e) {
            throw e;
        } catch (RuntimeException e) {
            // Avro and each FileIO have exceptions of their own.
            throw MissingDataException.unlessOutOfReach(
                    "could not read the manifest list " + snapshot.manifestListLocation(), e);
        }
        Map<String, String> summary = Objects.requireNonNullElse(snapshot.summary(), Map.of());
        String total = summary.get(SnapshotSummary.TOTAL_RECORDS_PROP);
        if (total != null && listings.stream().allMatch(Listing::isCounted)) {
            long rows = listings.stream().mapToLong(Listing::rows).sum();
            if (!mayHaveDeletes || looksCutShort(listings, rows, summary)) {
                expectRows(Long.parseLong(total), rows, snapshot.manifestListLocation());
            }
        }
        return listings;
    }

    /** Other writers' totals may be wrong. A list that has lost manifests has both fewer rows and fewer files than they say. */
    private static boolean looksCutShort(List<Listing> listings, long rows, Map<String, String> summary) {
        long files = listings.stream()
                .map(Listing::manifest)
                .flatMap(manifest -> Stream.of(manifest.addedFilesCount(), manifest.existingFilesCount()))
                .mapToLong(count -> Objects.requireNonNullElse(count, 0))
                .sum();
        return rows < PropertyUtil.propertyAsLong(summary, SnapshotSummary.TOTAL_RECORDS_PROP, 0)
                && files < PropertyUtil.propertyAsLong(summary, SnapshotSummary.TOTAL_DATA_FILES_PROP, Long.MAX_VALUE);
    }

    /** Its files with all that it says of them. */
    public List<DataFile> wholeFiles() {
        return read(BoundedAvroIO.forKeeping(io), List.of("*"), DataFile::copy);
    }

    /** For those who keep only a few ranges of each file. {@code keep} must copy what it keeps, as Iceberg reuses the files. */
    public <T> List<T> files(Function<DataFile, T> keep) {
        return read(BoundedAvroIO.forStreaming(io), List.of("*"), keep);
    }

    /** Quicker, for those who need no ranges. */
    public <T> List<T> bareFiles(Function<DataFile, T> keep) {
        return read(BoundedAvroIO.forStreaming(io), WITHOUT_RANGES, keep);
    }

    /** The rows of its files. It reads the manifest only if the manifest list has no count. */
    public long countRows() {
        return isCounted()
                ? rows()
                : bareFiles(DataFile::recordCount).stream()
                        .mapToLong(Long::longValue)
                        .sum();
    }

    /** The schema that it was written under, which says what types its ranges have. It is empty if its writer gave none, as Paimon does. */
    public Schema schema() {
        try {
            String json = BoundedAvroIO.headerOf(io.newInputFile(manifest)).get("schema");
            return json == null ? new Schema() : SchemaParser.fromJson(json);
        } catch (TooLargeException e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            throw MissingDataException.unlessOutOfReach("could not read " + manifest.path(), e);
        }
    }

    private <T> List<T> read(FileIO bounded, List<String> columns, Function<DataFile, T> keep) {
        List<T> kept = new ArrayList<>();
        long rows = 0;
        try (ManifestReader<DataFile> files =
                ManifestFiles.read(manifest, bounded, specs).select(columns)) {
            for (DataFile file : files) {
                if (file.format() != FileFormat.PARQUET) {
                    throw new StoreException("expected only Parquet files; found " + file.location());
                }
                rows += file.recordCount();
                HeapRoom.require(BYTES_PER_FILE + 2L * file.location().length(), manifest.path());
                kept.add(keep.apply(file));
            }
        } catch (TooLargeException e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            throw MissingDataException.unlessOutOfReach("could not read " + manifest.path(), e);
        }
        if (isCounted()) {
            expectRows(rows(), rows, manifest.path());
        }
        return kept;
    }

    /** The oldest Iceberg tables kept no counts. */
    private boolean isCounted() {
        return manifest.addedRowsCount() != null && manifest.existingRowsCount() != null;
    }

    private long rows() {
        return manifest.addedRowsCount() + manifest.existingRowsCount();
    }

    private static void expectRows(long expected, long found, String path) {
        if (found != expected) {
            throw new MissingDataException("expected %s to list %d rows; found %d".formatted(path, expected, found));
        }
    }
}
