package io.fedcat.stores.iceberg;

import io.fedcat.stores.error.MissingDataException;
import java.util.List;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.io.FileIO;

/** What a snapshot pointer points to. */
record StoredSnapshot(FileIO io, TableMetadata table, Snapshot snapshot) {
    static StoredSnapshot load(FileIO io, String metadata, long id) {
        TableMetadata table = readMetadata(io, metadata);
        Snapshot snapshot = table.snapshot(id);
        if (snapshot == null) {
            throw new MissingDataException("expected snapshot %d in %s; found none".formatted(id, metadata));
        }
        return new StoredSnapshot(io, table, snapshot);
    }

    static TableMetadata readMetadata(FileIO io, String path) {
        try {
            return TableMetadataParser.read(io, path);
        } catch (RuntimeException e) {
            throw new MissingDataException("could not read " + path, e);
        }
    }

    List<Listing> listings() {
        return Listing.of(io, table, snapshot);
    }
}
