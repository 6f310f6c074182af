package io.fedcat.engines.rest.export;

import static java.util.Objects.requireNonNullElse;

import io.fedcat.stores.iceberg.metadata.NextSnapshot;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.types.Types.NestedField;

/**
 * One entry in the manifest list of an exported snapshot.
 *
 * @param files how many live files the manifest has
 * @param rows how many rows those files have
 * @param bytes the size of those files, if they are data files
 * @param format the oldest of Iceberg's formats that can list it
 */
record ExportedManifest(ManifestFile manifest, int files, long rows, long bytes, int format) {
    /** The fields of a manifest list in format 2. Format 3 adds only the ids of rows, which may be left out. */
    private static final org.apache.avro.Schema ENTRY = AvroSchemaUtil.convert(
            new Schema(Stream.concat(
                            Stream.of(
                                            ManifestFile.PATH,
                                            ManifestFile.LENGTH,
                                            ManifestFile.SPEC_ID,
                                            ManifestFile.MANIFEST_CONTENT,
                                            ManifestFile.SEQUENCE_NUMBER,
                                            ManifestFile.MIN_SEQUENCE_NUMBER,
                                            ManifestFile.SNAPSHOT_ID,
                                            ManifestFile.ADDED_FILES_COUNT,
                                            ManifestFile.EXISTING_FILES_COUNT,
                                            ManifestFile.DELETED_FILES_COUNT,
                                            ManifestFile.ADDED_ROWS_COUNT,
                                            ManifestFile.EXISTING_ROWS_COUNT,
                                            ManifestFile.DELETED_ROWS_COUNT)
                                    .map(NestedField::asRequired),
                            Stream.of(ManifestFile.PARTITION_SUMMARIES))
                    .toList()),
            "manifest_file");

    ExportedManifest(ManifestFile manifest, int files, long rows, long bytes) {
        this(manifest, files, rows, bytes, NextSnapshot.FORMAT_VERSION);
    }

    /** Writes a manifest list. Iceberg's own writer is not public, and its commits would read and merge the manifests. */
    static void writeList(OutputFile file, long snapshotId, List<ExportedManifest> manifests) throws IOException {
        try (OutputStream out = file.createOrOverwrite();
                DataFileWriter<GenericRecord> list = new DataFileWriter<>(new GenericDatumWriter<>(ENTRY))) {
            list.setCodec(CodecFactory.fromString(NextSnapshot.MANIFEST_CODEC));
            Map.of(
                            "format-version",
                            (long) formatVersion(manifests),
                            "snapshot-id",
                            snapshotId,
                            "sequence-number",
                            lastSequenceNumber(manifests))
                    .forEach(list::setMeta);
            list.create(ENTRY, out);
            for (ExportedManifest manifest : manifests) {
                list.append(manifest.toEntry());
            }
        }
    }

    static long lastSequenceNumber(List<ExportedManifest> manifests) {
        return manifests.stream()
                .mapToLong(ExportedManifest::sequenceNumber)
                .max()
                .orElse(0);
    }

    /** A snapshot has the oldest format that can show it. */
    static int formatVersion(List<ExportedManifest> manifests) {
        return manifests.stream().mapToInt(ExportedManifest::format).max().orElse(NextSnapshot.FORMAT_VERSION);
    }

    boolean hasDeletes() {
        return manifest.content() == ManifestContent.DELETES && files > 0;
    }

    /** A manifest that has just been written has none yet. */
    long sequenceNumber() {
        return hasDeletes() ? DeleteFiles.SEQUENCE_NUMBER : Math.max(0, manifest.sequenceNumber());
    }

    /**
     * A manifest of a folded snapshot gets the very entry that it has there, since a client may remember entries by their paths. All of
     * fedcat's own are unpartitioned.
     */
    private GenericRecord toEntry() {
        int existingFiles = requireNonNullElse(manifest.existingFilesCount(), 0);
        long existingRows = requireNonNullElse(manifest.existingRowsCount(), 0L);
        GenericRecord entry = new GenericData.Record(ENTRY);
        entry.put(ManifestFile.PATH.name(), manifest.path());
        entry.put(ManifestFile.LENGTH.name(), manifest.length());
        entry.put(ManifestFile.SPEC_ID.name(), manifest.partitionSpecId());
        entry.put(ManifestFile.MANIFEST_CONTENT.name(), manifest.content().id());
        entry.put(ManifestFile.SEQUENCE_NUMBER.name(), sequenceNumber());
        entry.put(
                ManifestFile.MIN_SEQUENCE_NUMBER.name(),
                hasDeletes() ? sequenceNumber() : Math.max(0, manifest.minSequenceNumber()));
        entry.put(ManifestFile.SNAPSHOT_ID.name(), requireNonNullElse(manifest.snapshotId(), 0L));
        entry.put(ManifestFile.ADDED_FILES_COUNT.name(), files - existingFiles);
        entry.put(ManifestFile.EXISTING_FILES_COUNT.name(), existingFiles);
        entry.put(ManifestFile.DELETED_FILES_COUNT.name(), requireNonNullElse(manifest.deletedFilesCount(), 0));
        entry.put(ManifestFile.ADDED_ROWS_COUNT.name(), rows - existingRows);
        entry.put(ManifestFile.EXISTING_ROWS_COUNT.name(), existingRows);
        entry.put(ManifestFile.DELETED_ROWS_COUNT.name(), requireNonNullElse(manifest.deletedRowsCount(), 0L));
        entry.put(ManifestFile.PARTITION_SUMMARIES.name(), List.of());
        return entry;
    }
}
