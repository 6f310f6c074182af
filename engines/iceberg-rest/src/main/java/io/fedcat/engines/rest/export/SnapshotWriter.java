package io.fedcat.engines.rest.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Projection;
import io.fedcat.model.table.Table;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.core.cache.TableCache;
import io.fedcat.stores.iceberg.IcebergStore;
import io.fedcat.stores.iceberg.metadata.NextSnapshot;
import io.fedcat.stores.parquet.FileField;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.OutputFile;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Writes the small files of one table's snapshots: a manifest of the cached files, one of deletes, their list and the
 * metadata. They lie among the {@linkplain TableCache cache's} files, so the table's collector deletes them by the cache's rule, even
 * if this process has died: once the horizon has passed every cut that may have been given them.
 */
final class SnapshotWriter {
    // With it, no caller waits for an upload. It is off because an engine that is quicker than the upload then fails on
    // a missing file, as does
    // any caller of a front that dies meanwhile. Turn it on only to measure what the uploads cost. See
    // journal/decisions/a-heavy-table-changes-hands.md.
    private static final boolean REPLIES_EARLY = Boolean.getBoolean("fedcat.front.replies-early");

    private final IcebergStore store;
    private final Uploads shared;
    private final Dialect dialect;
    private final DeleteFiles deletes;
    private final ZstandardManifests withoutSnappy;
    private final long madeAtNanos = System.nanoTime();
    private @Nullable String firstList;

    /** @param shared of the files that several snapshots list. */
    SnapshotWriter(IcebergStore store, Uploads shared, Dialect dialect) {
        this.dialect = dialect;
        this.store = store;
        this.shared = shared;
        this.deletes = new DeleteFiles(shared, dialect.readsSharedDeletes());
        this.withoutSnappy = new ZstandardManifests(store.io());
    }

    /** The result completes once this snapshot's own files, and all the shared ones so far, are durable. */
    CompletableFuture<TableMetadata> write(SnapshotContents contents) {
        Uploads own = new Uploads(store.io());
        Table table = contents.table();
        SnapshotContents.Base base = contents.base();
        List<ExportedManifest> manifests = new ArrayList<>();
        List<CachedFile> cached = contents.cachedFiles();
        // These manifests have bounds, and a purge deletes them by the version in their names.
        long ofFiles = contents.versionOfFiles();
        try {
            manifests.addAll(
                    dialect.mayLackSnappy()
                            ? withoutSnappy.copiesOf(
                                    base.manifests(), () -> shared.newOutputFile(newPath(ofFiles, ".avro")))
                            : base.manifests());
            if (!cached.isEmpty()) {
                manifests.add(
                        writeManifest(newFile(own, ofFiles, ".avro"), table, base.columns(), base.schema(), cached));
            }
            Map<String, RoaringBitmap> masks = contents.listedMasks();
            manifests.add(
                    masks.isEmpty() && base.tail() != null
                            ? NoDeletes.in(store, table.schema().id(), this::inTheDialect, own)
                            : deletes.manifestOf(
                                    masks,
                                    dialect.getsVectorsOf(table),
                                    table.changedAt(),
                                    suffix -> newFile(shared, table.changedAt(), suffix)));

            OutputFile list = newFile(own, table.changedAt(), ".list.avro");
            firstList = firstList == null ? list.location() : firstList;
            ExportedManifest.writeList(list, table.changedAt(), manifests);
            TableMetadata metadata = ExportedMetadata.of(
                    contents,
                    dialect,
                    manifests,
                    list.location(),
                    newFile(own, table.changedAt(), ".metadata.json").location());
            Stream.of(metadata, ExportedMetadata.allowingNegativeZero(metadata))
                    .distinct()
                    .forEach(each -> own.put(
                            each.metadataFileLocation(),
                            TableMetadataParser.toJson(each).getBytes(UTF_8)));
            if (REPLIES_EARLY) {
                return CompletableFuture.completedFuture(metadata);
            }
            return CompletableFuture.allOf(shared.durable(), own.durable(), base.durable())
                    .thenApply(durable -> metadata);
        } catch (IOException | RuntimeException e) {
            throw new StoreException(
                    "could not write a snapshot of %s in %s"
                            .formatted(table.name(), store.layout().home()),
                    e);
        }
    }

    /** None of the files that its snapshots share is older. */
    Duration age() {
        return Duration.ofNanos(System.nanoTime() - madeAtNanos);
    }

    /** The path of its first snapshot's list, which is gone if the cache has been deleted since. */
    String firstList() {
        return Objects.requireNonNull(firstList);
    }

    private OutputFile newFile(Uploads uploads, long version, String suffix) {
        OutputFile file = uploads.newOutputFile(newPath(version, suffix));
        return suffix.endsWith(".avro") ? inTheDialect(file) : file;
    }

    private OutputFile inTheDialect(OutputFile avro) {
        return dialect.mayLackSnappy() ? ZstandardManifests.recompressing(avro) : avro;
    }

    private String newPath(long version, String suffix) {
        return store.icebergCache().newFile(version, suffix);
    }

    private static ExportedManifest writeManifest(
            OutputFile file, Table table, Projection columns, Schema schema, List<CachedFile> cached)
            throws IOException {
        ManifestWriter<DataFile> manifest = ManifestFiles.write(
                NextSnapshot.FORMAT_VERSION,
                PartitionSpec.builderFor(schema).build(),
                file,
                table.changedAt(),
                Map.of(TableProperties.AVRO_COMPRESSION, NextSnapshot.MANIFEST_CODEC));
        try (manifest) {
            List<FileField> fields = FileField.of(columns);
            cached.forEach(each -> manifest.add(describe(each, fields)));
        }
        long rows = cached.stream().mapToLong(CachedFile::rows).sum();
        long bytes = cached.stream().mapToLong(CachedFile::bytes).sum();
        return new ExportedManifest(manifest.toManifestFile(), cached.size(), rows, bytes);
    }

    /** The size must be exact. An engine that is told too small a size skips the rest of the file without an error. */
    private static DataFile describe(CachedFile file, List<FileField> fields) {
        Map<Integer, Long> values = new HashMap<>();
        Map<Integer, Long> nulls = new HashMap<>();
        Map<Integer, ByteBuffer> lower = new HashMap<>();
        Map<Integer, ByteBuffer> upper = new HashMap<>();
        file.metrics().forEach((field, metrics) -> {
            values.put(field, file.rows());
            nulls.put(field, metrics.nulls());
            if (metrics.lower() != null) {
                lower.put(field, metrics.lower());
            }
            if (metrics.upper() != null) {
                upper.put(field, metrics.upper());
            }
        });
        ListedBounds bounds = ListedBounds.of(lower, upper, fields);
        return DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath(file.path())
                .withFormat(FileFormat.PARQUET)
                .withFileSizeInBytes(file.bytes())
                .withMetrics(new Metrics(file.rows(), null, values, nulls, null, bounds.lower(), bounds.upper()))
                .build();
    }
}
