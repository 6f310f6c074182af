package io.fedcat.stores.iceberg.upkeep;

import io.fedcat.data.error.OutOfReachException;
import io.fedcat.stores.parquet.bounded.BoundedAvroIO;
import io.fedcat.stores.parquet.bounded.SelfContainedReader;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.io.FileIO;

/** Reads any Avro file of a store as a manifest that nothing points to, and so with no count to check it against. */
final class ManifestEntries {
    private static final Integer DELETED = 2;

    /** @param isDeleted whether it only records that a snapshot has removed the file. Iceberg's reader leaves those out. */
    record Entry(String path, long bytes, boolean isDeleted) {}

    private ManifestEntries() {}

    static List<Entry> in(String manifest, FileIO io) {
        List<Entry> all = new ArrayList<>();
        try (InputStream in =
                        BoundedAvroIO.forStreaming(io).newInputFile(manifest).newStream();
                DataFileStream<GenericRecord> entries = new DataFileStream<>(in, new SelfContainedReader<>())) {
            if (entries.getSchema().getField("data_file") != null) {
                for (GenericRecord entry : entries) {
                    GenericRecord file = (GenericRecord) entry.get("data_file");
                    all.add(new Entry(
                            file.get("file_path").toString(),
                            (Long) file.get("file_size_in_bytes"),
                            DELETED.equals(entry.get("status"))));
                }
            }
        } catch (IOException | RuntimeException unreadable) {
            // Its writer may have died halfway, or another collector may have deleted it. What it does not name is
            // kept.
            OutOfReachException.rethrowFrom(unreadable);
        }
        return all;
    }
}
