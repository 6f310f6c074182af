package io.fedcat.engines.rest.export;

import io.fedcat.stores.iceberg.metadata.NextSnapshot;
import io.fedcat.stores.iceberg.metadata.PositionDeletes;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.OutputFile;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Writes the manifest of deletes for successive snapshots, and in each a delete file for every mask that has changed. */
final class DeleteFiles {
    /**
     * Engines silently ignore a delete whose sequence number is below its data file's. This is above every fold's, and the same in all
     * lists, since a client may remember a list's entry by its path.
     */
    static final long SEQUENCE_NUMBER = 1L << 52;

    private record Written(RoaringBitmap mask, DeleteFile file) {}

    private final FileIO io;
    private final boolean mayShare;

    private final Map<String, Written> written = new HashMap<>();
    private @Nullable ExportedManifest manifest;
    private boolean asVectors;

    DeleteFiles(FileIO io, boolean mayShare) {
        this.io = io;
        this.mayShare = mayShare;
    }

    /**
     * The manifest is listed even if it is empty. A scan of a table's changes takes a snapshot to have added only the manifests that carry
     * its id, and would give just the cached rows. It refuses a snapshot that has a manifest of deletes, while other scans pass over one that is empty.
     *
     * @param masks by the paths of their data files
     * @param wantsVectors whether to write {@link DeletionVectors}, and not {@link PositionDeletes}
     * @param newFile gives a new file with a suffix
     */
    ExportedManifest manifestOf(
            Map<String, RoaringBitmap> masks,
            boolean wantsVectors,
            long snapshotId,
            Function<String, OutputFile> newFile)
            throws IOException {
        update(masks, wantsVectors, newFile);
        if (manifest == null) {
            List<DeleteFile> files =
                    written.values().stream().map(Written::file).distinct().toList();
            manifest = writeManifest(newFile.apply(".deletes.avro"), snapshotId, files, asVectors);
        }
        return manifest;
    }

    /** The delete file of a data file, as of the last {@link #update}. */
    @Nullable
    DeleteFile of(String dataFile) {
        Written known = written.get(dataFile);
        return known == null ? null : known.file();
    }

    /** The path of one of its delete files. */
    Optional<String> anyPath() {
        return written.values().stream().findAny().map(known -> known.file().location());
    }

    /** One that goes on from here by itself. */
    DeleteFiles copy() {
        DeleteFiles copy = new DeleteFiles(io, mayShare);
        copy.written.putAll(written);
        copy.asVectors = asVectors;
        return copy;
    }

    /** As {@link #manifestOf}, but it writes no manifest. */
    void update(Map<String, RoaringBitmap> masks, boolean wantsVectors, Function<String, OutputFile> newFile)
            throws IOException {
        Set<DeleteFile> outdated = Collections.newSetFromMap(new IdentityHashMap<>());
        written.forEach((path, known) -> {
            if (wantsVectors != asVectors || !known.mask().equals(masks.get(path))) {
                outdated.add(known.file());
            }
        });
        asVectors = wantsVectors;
        // One file may have several masks.
        if (written.values().removeIf(known -> outdated.contains(known.file()))) {
            manifest = null;
        }
        if (written.size() < masks.size()) {
            manifest = null;
            Map<String, RoaringBitmap> changed = new HashMap<>(masks);
            changed.keySet().removeAll(written.keySet());
            Map<String, DeleteFile> files = asVectors
                    ? DeletionVectors.write(newFile.apply(".puffin"), changed)
                    : PositionDeletes.write(
                            io, () -> newFile.apply(".deletes.parquet").location(), changed, mayShare);
            changed.forEach(
                    (path, mask) -> written.put(path, new Written(mask, Objects.requireNonNull(files.get(path)))));
        }
    }

    static ExportedManifest writeManifest(OutputFile file, long snapshotId, List<DeleteFile> files, boolean areVectors)
            throws IOException {
        int format = areVectors && !files.isEmpty() ? DeletionVectors.FORMAT_VERSION : NextSnapshot.FORMAT_VERSION;
        ManifestWriter<DeleteFile> writer = ManifestFiles.writeDeleteManifest(
                format,
                PartitionSpec.unpartitioned(),
                file,
                snapshotId,
                Map.of(TableProperties.AVRO_COMPRESSION, NextSnapshot.MANIFEST_CODEC));
        try (writer) {
            files.forEach(writer::add);
        }
        long rows = files.stream().mapToLong(DeleteFile::recordCount).sum();
        return new ExportedManifest(writer.toManifestFile(), files.size(), rows, 0, format);
    }
}
