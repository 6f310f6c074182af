package io.fedcat.stores.iceberg;

import io.fedcat.stores.iceberg.parquet.FileField;
import io.fedcat.stores.iceberg.parquet.RenumberedFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;

/**
 * An attached manifest, some of whose files hold a column under another id than the exported schema has.
 *
 * @param renumbered those files, by their locations in the manifest
 * @param floating the fields whose bounds may leave out a NaN
 */
record RenumberedManifest(
        Listing listing, List<DataFile> files, Map<String, RenumberedFile> renumbered, List<FileField> floating) {
    static RenumberedManifest of(Listing listing, Layout layout, Map<Integer, Integer> ids, List<FileField> floating) {
        List<DataFile> files = listing.wholeFiles();
        Map<String, RenumberedFile> renumbered = new HashMap<>();
        for (DataFile file : files) {
            RenumberedFile.of(listing.io().newInputFile(layout.resolve(file.location())), ids)
                    .ifPresent(found -> renumbered.put(file.location(), found));
        }
        return new RenumberedManifest(listing, files, renumbered, floating);
    }

    /** The same manifest with copies in the place of those files. It says nothing about the new ids, so no engine skips a file by them. */
    ManifestWithoutNaNBounds listing(Map<RenumberedFile, String> copies) {
        return ManifestWithoutNaNBounds.write(
                listing, files.stream().map(file -> copyOf(file, copies)).toList(), floating);
    }

    private DataFile copyOf(DataFile file, Map<RenumberedFile, String> copies) {
        RenumberedFile copy = renumbered.get(file.location());
        return copy == null
                ? file
                : DataFiles.builder(PartitionSpec.unpartitioned())
                        .copy(file)
                        .withPath(Objects.requireNonNull(copies.get(copy)))
                        .withFormat(FileFormat.PARQUET)
                        .withFileSizeInBytes(copy.bytes())
                        .build();
    }
}
