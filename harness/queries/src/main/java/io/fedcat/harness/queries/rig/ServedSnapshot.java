package io.fedcat.harness.queries.rig;

import io.fedcat.model.table.TableName;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.io.FileIO;

/** What a front's reply to {@code loadTable} points to. */
public record ServedSnapshot(long version, String manifestList) {
    public static String pathOf(TableName table) {
        return "/v1/namespaces/%s/tables/%s".formatted(table.namespace(), table.name());
    }

    public static ServedSnapshot in(Buffer reply) {
        JsonObject first = reply.toJsonObject()
                .getJsonObject("metadata")
                .getJsonArray("snapshots")
                .getJsonObject(0);
        return new ServedSnapshot(first.getLong("snapshot-id"), first.getString("manifest-list"));
    }

    public static boolean isOfDeletes(GenericRecord manifest) {
        return manifest.get("content").equals(ManifestContent.DELETES.id());
    }

    /** Of a manifest list or a manifest. */
    public static List<GenericRecord> records(FileIO bucket, String path) throws IOException {
        List<GenericRecord> records = new ArrayList<>();
        try (InputStream in = bucket.newInputFile(path).newStream();
                DataFileStream<GenericRecord> avro = new DataFileStream<>(in, new GenericDatumReader<>())) {
            avro.forEach(records::add);
        }
        return records;
    }

    /** As its manifest list counts them, less those that are deleted. */
    public long rows(FileIO bucket) throws IOException {
        return records(bucket, manifestList).stream()
                .mapToLong(manifest -> (isOfDeletes(manifest) ? -1 : 1)
                        * ((Long) manifest.get("added_rows_count") + (Long) manifest.get("existing_rows_count")))
                .sum();
    }
}
