package io.fedcat.stores.iceberg.attached;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.model.codec.Json;
import io.fedcat.model.table.Snapshot;
import io.fedcat.stores.attach.ManifestListPointer;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.iceberg.metadata.Listing;
import io.fedcat.stores.iceberg.metadata.MetadataChecksum;
import io.fedcat.stores.iceberg.metadata.StoredSnapshot;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** Lists a snapshot of somebody else's table, without relying on a metadata file that its owner may have deleted. */
public final class AttachedSnapshot {
    private AttachedSnapshot() {}

    /** @param root the source's location */
    public static List<Listing> listings(SupportsPrefixOperations io, String root, Snapshot attached) {
        Optional<ManifestListPointer> pointer = ManifestListPointer.parse(attached.metadata());
        return pointer.isPresent()
                ? fromManifestList(io, attached.id(), pointer.get())
                : fromMetadata(io, attached.id(), Layout.resolve(root, attached.metadata()));
    }

    static int checksum(FileIO io, org.apache.iceberg.Snapshot snapshot, List<Listing> listings) {
        List<String> paths = new ArrayList<>(List.of(snapshot.manifestListLocation()));
        listings.forEach(listing -> paths.add(listing.manifest().path()));
        Listing.deleteManifests(io, snapshot).forEach(manifest -> paths.add(manifest.path()));
        return MetadataChecksum.ofFiles(io, paths);
    }

    static org.apache.iceberg.Snapshot at(long id, ManifestListPointer pointer) {
        byte[] json = Json.write(Map.of("snapshot-id", id, "timestamp-ms", 0, "manifest-list", pointer.path()));
        return SnapshotParser.fromJson(new String(json, StandardCharsets.UTF_8));
    }

    /** The manifest list, or the metadata file, that the catalog names. */
    public static String fileOf(String root, Snapshot attached) {
        return Layout.resolve(
                root,
                ManifestListPointer.parse(attached.metadata())
                        .map(ManifestListPointer::path)
                        .orElse(attached.metadata()));
    }

    static List<Listing> fromManifestList(FileIO io, long id, ManifestListPointer pointer) {
        org.apache.iceberg.Snapshot snapshot = at(id, pointer);
        // No scan needs the partition of a file, so the manifests are read as if they had none.
        List<Listing> listings =
                Listing.of(io, snapshot, specId -> PartitionSpec.unpartitioned(), pointer.hasDeletes());
        if (checksum(io, snapshot, listings) != pointer.checksum()) {
            throw new MissingDataException(
                    "expected %s and its manifests to be as they were when attached; found them changed"
                            .formatted(pointer.path()));
        }
        return listings;
    }

    /** A commit through the API may name a metadata file. Every later one describes the snapshot too, until it expires. */
    private static List<Listing> fromMetadata(SupportsPrefixOperations io, long id, String path) {
        TableMetadata table;
        try {
            table = StoredSnapshot.readMetadata(io, path);
        } catch (MissingDataException gone) {
            table = OwnerTables.newestMetadataBeside(io, path).orElseThrow(() -> gone);
        }
        return StoredSnapshot.of(io, table, id).listings();
    }
}
