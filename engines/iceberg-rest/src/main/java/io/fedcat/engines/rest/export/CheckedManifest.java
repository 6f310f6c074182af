package io.fedcat.engines.rest.export;

import io.fedcat.stores.iceberg.metadata.Listing;
import io.fedcat.stores.parquet.MisreadValues;
import java.util.Comparator;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.io.FileIO;

/**
 * All that the front keeps of a stored manifest. It takes one request, and its size does not depend on the manifest's.
 *
 * @param written the schema in its header
 * @param names what the names of all its files vouch for
 */
record CheckedManifest(Listing listing, ExportedManifest entry, Schema written, MisreadValues.Plainness names) {
    private record Listed(long rows, long bytes, MisreadValues.Plainness name) {}

    /** Reading a manifest compares it with its count of rows. An engine would take a truncated manifest for a short one. */
    static CheckedManifest read(FileIO io, Listing listing) {
        Listing fetched = listing.fetched();
        List<Listed> files = fetched.bareFiles(file ->
                new Listed(file.recordCount(), file.fileSizeInBytes(), MisreadValues.Plainness.of(file.location())));
        return new CheckedManifest(
                new Listing(io, fetched.manifest(), fetched.specs()),
                new ExportedManifest(
                        fetched.manifest(),
                        files.size(),
                        files.stream().mapToLong(Listed::rows).sum(),
                        files.stream().mapToLong(Listed::bytes).sum()),
                fetched.schema(),
                files.stream()
                        .map(Listed::name)
                        .min(Comparator.naturalOrder())
                        .orElse(MisreadValues.Plainness.ALL_KINDS));
    }

    String path() {
        return listing.manifest().path();
    }
}
