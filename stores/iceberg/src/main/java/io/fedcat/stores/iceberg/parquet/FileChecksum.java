package io.fedcat.stores.iceberg.parquet;

import io.fedcat.stores.error.MissingDataException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * A checksum of a whole Parquet file, kept in its name. DuckDB writes none, so a flipped bit can read as another value,
 * and Iceberg's manifests have no field for one.
 */
final class FileChecksum {
    private static final Pattern IN_NAME = Pattern.compile("\\.crc32c-(\\p{XDigit}{8})\\.parquet$");

    private FileChecksum() {}

    /** Renames a file that has just been written, and returns its new path. */
    static Path addTo(Path file) throws IOException {
        String name = file.getFileName().toString().replace(".parquet", ".crc32c-" + of(file) + ".parquet");
        return Files.move(file, file.resolveSibling(name), StandardCopyOption.ATOMIC_MOVE);
    }

    /** Reads the whole file, unless its name has no checksum, as that of an attached file has not. */
    static void check(String path) {
        Matcher expected = IN_NAME.matcher(path);
        try {
            if (expected.find() && !expected.group(1).equals(of(Path.of(path)))) {
                throw new MissingDataException(
                        "expected %s to have the checksum in its name; found it damaged".formatted(path));
            }
        } catch (IOException e) {
            throw new MissingDataException("could not read " + path, e);
        }
    }

    private static String of(Path file) throws IOException {
        CRC32C checksum = new CRC32C();
        try (InputStream bytes = new CheckedInputStream(Files.newInputStream(file), checksum)) {
            bytes.transferTo(OutputStream.nullOutputStream());
        }
        return HexFormat.of().toHexDigits((int) checksum.getValue());
    }
}
