package io.fedcat.stores.iceberg.metadata;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fedcat.data.error.StoreException;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.parquet.bounded.SelfContainedReader;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.util.JsonUtil;

/**
 * Keeps plain Iceberg readers from a snapshot whose files have dead rows, which they would show. The metadata file gets a second snapshot as its
 * current one, whose only manifest does not exist, and has the reason for a name. fedcat goes by the id that the catalog has.
 */
public final class DeadEnd {
    /** In the names of such a metadata file, and of the second snapshot's list. */
    static final String MARK = ".has-deleted-rows";

    private static final String REASON =
            "this-table-has-deleted-rows--query-it-through-fedcat-or-first-run-fedcat-purge.avro";

    private DeadEnd() {}

    public static boolean isIn(String metadata) {
        return Layout.nameOf(metadata).contains(MARK);
    }

    /** The manifest list of the table's dead end, if it has one. */
    public static Optional<String> listOf(TableMetadata table) {
        return Optional.ofNullable(table.currentSnapshot())
                .map(Snapshot::manifestListLocation)
                .filter(list -> list.endsWith(MARK));
    }

    /** The snapshot that has the table's files, if any has. */
    public static Optional<Snapshot> snapshotBefore(TableMetadata table) {
        return Optional.ofNullable(table.currentSnapshot())
                .map(current -> listOf(table).isPresent() ? table.snapshot(current.parentId()) : current);
    }

    /**
     * The list exists, since an earlier release's salvage would take the snapshot for lost without it.
     *
     * @param real has a manifest, whose entry is copied
     */
    static String writeList(FileIO io, Layout layout, long token, Snapshot real) {
        String path = layout.newMetadataFile(token, MARK);
        try (InputStream in = io.newInputFile(real.manifestListLocation()).newStream();
                DataFileStream<GenericRecord> entries = new DataFileStream<>(in, new SelfContainedReader<>());
                DataFileWriter<GenericRecord> out = new DataFileWriter<>(new GenericDatumWriter<>())) {
            GenericRecord entry = entries.next();
            entry.put("manifest_path", layout.metadataDirectory() + REASON);
            // Readers pass over a manifest that has no files.
            entry.put("added_files_count", 1);
            // PyIceberg fails on a file that names no codec, before it meets the reason.
            out.setCodec(CodecFactory.nullCodec());
            out.create(entries.getSchema(), io.newOutputFile(path).create()).append(entry);
        } catch (IOException e) {
            throw new StoreException("could not write " + path, e);
        }
        return path;
    }

    /** @param table has one snapshot */
    static TableMetadata addTo(TableMetadata table, String list) {
        Snapshot real = table.currentSnapshot();
        long id = real.snapshotId() ^ 1;
        ObjectNode json = JsonUtil.parse(TableMetadataParser.toJson(table), node -> (ObjectNode) node);
        json.withArray("snapshots")
                .addObject()
                .put("snapshot-id", id)
                .put("parent-snapshot-id", real.snapshotId())
                .put("sequence-number", real.sequenceNumber())
                .put("timestamp-ms", real.timestampMillis())
                .put("manifest-list", list)
                .put("schema-id", table.currentSchemaId())
                .putObject("summary")
                .put("operation", "overwrite");
        json.put("current-snapshot-id", id);
        ((ObjectNode) json.path("refs").path(SnapshotRef.MAIN_BRANCH)).put("snapshot-id", id);
        json.remove("snapshot-log");
        return TableMetadataParser.fromJson(json.toString());
    }
}
