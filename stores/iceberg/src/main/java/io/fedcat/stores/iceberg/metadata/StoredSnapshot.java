package io.fedcat.stores.iceberg.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.io.FileIO;

/**
 * A snapshot, and the metadata file that describes it. The name of a metadata file that fedcat writes carries a checksum
 * of the file and of the snapshot's manifest list.
 */
public record StoredSnapshot(FileIO io, TableMetadata table, Snapshot snapshot) {
    static final String DROPPED_ROWS = "fedcat.dropped-rows";

    /** What {@link #DROPPED_ROWS} was at the last scrub. */
    static final String SCRUBBED_ROWS = "fedcat.scrubbed-rows";

    static final String SCRUBBED_AT = "fedcat.scrubbed-at";

    /**
     * Writes the metadata file of a table's current snapshot, and returns its path.
     *
     * @param newPath gives a new path with a suffix
     */
    static String write(FileIO io, TableMetadata table, UnaryOperator<String> newPath) {
        byte[] json = TableMetadataParser.toJson(table).getBytes(UTF_8);
        String path =
                newPath.apply(suffix(io, json, DeadEnd.snapshotBefore(table).orElseThrow()));
        try (OutputStream out = io.newOutputFile(path).create()) {
            out.write(json);
        } catch (IOException e) {
            throw new StoreException("could not write " + path, e);
        }
        return path;
    }

    /** Reads a snapshot that fedcat wrote. */
    public static StoredSnapshot load(FileIO io, String path, long id) {
        byte[] json = MetadataJson.read(io, path);
        StoredSnapshot stored = of(io, MetadataJson.parse(path, json), id);
        if (!path.matches(".*\\.crc32c-[^/]*")) {
            return stored;
        }
        // The list is fetched once, for its checksum and for its contents.
        FileIO withList = Listing.fetch(io, stored.snapshot.manifestListLocation());
        if (!path.endsWith(suffix(withList, json, stored.snapshot))) {
            throw new MissingDataException(
                    "expected %s and its manifest list to match their checksum; found them damaged. Restore them from a copy"
                            .formatted(path));
        }
        return new StoredSnapshot(withList, stored.table, stored.snapshot);
    }

    public static StoredSnapshot of(FileIO io, TableMetadata table, long id) {
        Snapshot snapshot = table.snapshot(id);
        if (snapshot == null) {
            throw new MissingDataException(
                    "expected snapshot %d in %s; found none".formatted(id, table.metadataFileLocation()));
        }
        return new StoredSnapshot(io, table, snapshot);
    }

    public static TableMetadata readMetadata(FileIO io, String path) {
        return MetadataJson.parse(path, MetadataJson.read(io, path));
    }

    /** How many dead rows compactions have left out so far. Without them, a sound catalog would look like one that has gone back. */
    public long droppedRows() {
        return table.propertyAsLong(DROPPED_ROWS, 0);
    }

    /** See {@link io.fedcat.stores.FileStore#scrubbedAt}. */
    public OptionalLong scrubbedAt() {
        return droppedRows() == table.propertyAsLong(SCRUBBED_ROWS, 0)
                ? OptionalLong.of(table.propertyAsLong(SCRUBBED_AT, 0))
                : OptionalLong.empty();
    }

    public Stream<String> manifestPaths() {
        return listings().stream().map(listing -> listing.manifest().path());
    }

    public List<Listing> listings() {
        return Listing.of(io, snapshot, table::spec);
    }

    private static String suffix(FileIO io, byte[] json, Snapshot snapshot) {
        int checksum = MetadataChecksum.combined(
                MetadataChecksum.of(json), MetadataChecksum.ofFile(io, snapshot.manifestListLocation()));
        return ".crc32c-" + HexFormat.of().toHexDigits(checksum) + ".metadata.json";
    }
}
