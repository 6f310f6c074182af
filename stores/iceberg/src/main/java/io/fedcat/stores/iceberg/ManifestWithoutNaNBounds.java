package io.fedcat.stores.iceberg;

import io.fedcat.model.schema.ColumnType.Kind;
import io.fedcat.stores.error.NotExportableException;
import io.fedcat.stores.iceberg.parquet.FileField;
import io.fedcat.stores.iceberg.parquet.NaNs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.jspecify.annotations.Nullable;

/**
 * What a snapshot lists in place of an attached manifest whose bounds leave out a NaN, and by which Spark would skip that row under
 * {@code d > 1e9}. It has the same files, without the bounds of their floats and doubles.
 */
@SuppressWarnings("ArrayRecordComponent") // Nothing changes or compares the bytes.
record ManifestWithoutNaNBounds(byte[] bytes, int files, long rows) {
    /**
     * Empty if the manifest may be listed as it is.
     *
     * @throws NotExportableException if a file's own footer hides a NaN, since we may not change the file
     */
    static Optional<ManifestWithoutNaNBounds> of(Listing listing, Layout layout, List<FileField> floating) {
        if (floating.isEmpty()) {
            return Optional.empty();
        }
        List<DataFile> files = listing.wholeFiles();
        Set<NaNs> found = files.parallelStream()
                .flatMap(file -> floating.stream().map(field -> find(listing, layout, file, field)))
                .collect(Collectors.toSet());
        return found.contains(NaNs.HIDDEN_BY_MANIFEST)
                ? Optional.of(write(listing, files, floating))
                : Optional.empty();
    }

    static boolean concerns(FileField field) {
        return field.type().kind() == Kind.FLOAT || field.type().kind() == Kind.DOUBLE;
    }

    /** @param path where the bytes are written */
    ExportedManifest at(String path) {
        return new ExportedManifest(new LooseManifest(path, bytes.length, rows), files, rows);
    }

    private static NaNs find(Listing listing, Layout layout, DataFile file, FileField field) {
        NaNs found = NaNs.in(listing.io(), layout.resolve(file.location()), file, field);
        if (found == NaNs.HIDDEN_BY_FOOTER) {
            throw new NotExportableException(
                    ("expected attached files that stock engines filter rightly; found %s, in which '%s' has a NaN that the"
                                    + " footer's bounds leave out. Read this table with fedcat's plugins")
                            .formatted(file.location(), field.name()));
        }
        return found;
    }

    static ManifestWithoutNaNBounds write(Listing listing, List<DataFile> files, List<FileField> floating) {
        InMemoryOutputFile file = new InMemoryOutputFile("manifest.avro");
        try (ManifestWriter<DataFile> manifest = ManifestFiles.write(
                NextSnapshot.FORMAT_VERSION,
                PartitionSpec.builderFor(listing.schema()).build(),
                file,
                null,
                Map.of(TableProperties.AVRO_COMPRESSION, NextSnapshot.MANIFEST_CODEC))) {
            files.forEach(each -> manifest.add(withoutBounds(each, floating)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new ManifestWithoutNaNBounds(
                file.toByteArray(),
                files.size(),
                files.stream().mapToLong(DataFile::recordCount).sum());
    }

    private static DataFile withoutBounds(DataFile file, List<FileField> floating) {
        return DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath(file.location())
                .withFormat(FileFormat.PARQUET)
                .withFileSizeInBytes(file.fileSizeInBytes())
                .withSplitOffsets(file.splitOffsets())
                .withMetrics(new Metrics(
                        file.recordCount(),
                        file.columnSizes(),
                        file.valueCounts(),
                        file.nullValueCounts(),
                        null,
                        without(file.lowerBounds(), floating),
                        without(file.upperBounds(), floating)))
                .build();
    }

    private static <V> Map<Integer, V> without(@Nullable Map<Integer, V> byField, List<FileField> fields) {
        Map<Integer, V> rest = byField == null ? new HashMap<>() : new HashMap<>(byField);
        fields.forEach(field -> rest.remove(field.id()));
        return rest;
    }
}
