package io.fedcat.stores.attach;

import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How the catalog names an attached snapshot: {@code MANIFEST_LIST#table=UUID&rows=N&crc32c=HEX}. The manifest list lives
 * as long as the snapshot does, while the owner may delete a metadata file after a few commits.
 *
 * @param tableUuid of the Iceberg table. Field ids mean the same only within one table.
 * @param rows in the snapshot. They can still be compared with a later snapshot's once this one has expired.
 * @param checksum of the manifest list and all its manifests, when the snapshot was attached
 */
public record ManifestListPointer(String path, String tableUuid, long rows, int checksum) {
    private static final Pattern FORM = Pattern.compile("(.+)#table=([^&/]*)&rows=(\\d{1,18})&crc32c=([0-9a-f]{8})");

    /** Empty if the text names a metadata file. */
    public static Optional<ManifestListPointer> parse(String text) {
        Matcher parts = FORM.matcher(text);
        return parts.matches()
                ? Optional.of(new ManifestListPointer(
                        parts.group(1),
                        parts.group(2),
                        Long.parseLong(parts.group(3)),
                        HexFormat.fromHexDigits(parts.group(4))))
                : Optional.empty();
    }

    @Override
    public String toString() {
        return path + "#table=" + tableUuid + "&rows=" + rows + "&crc32c="
                + HexFormat.of().toHexDigits(checksum);
    }
}
