package io.fedcat.workers.input;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** How a user's file is read. */
public enum FileFormat {
    JSON,
    CSV,
    PARQUET;

    private static final byte[] PARQUET_MAGIC = "PAR1".getBytes(US_ASCII);

    /** The one that its name shows. */
    public static Optional<FileFormat> byName(Path file) {
        String name = file.toString().toLowerCase(Locale.ROOT).replaceFirst("\\.gz\\z", "");
        return Optional.ofNullable(
                switch (name.substring(name.lastIndexOf('.') + 1)) {
                    case "csv", "tsv" -> CSV;
                    case "parquet" -> PARQUET;
                    case "json", "jsonl", "ndjson" -> JSON;
                    default -> null;
                });
    }

    public static boolean isCompressed(Path file) {
        return file.toString().toLowerCase(Locale.ROOT).endsWith(".gz");
    }

    /** The text in a file's bytes. */
    public static InputStream decompressed(Path file, InputStream stored) throws IOException {
        // The JDK's reader takes a damaged header of a later member for the file's end.
        return isCompressed(file)
                ? GzipCompressorInputStream.builder()
                        .setInputStream(stored)
                        .setDecompressConcatenated(true)
                        .get()
                : stored;
    }

    public static boolean beginsLikeParquet(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            return Arrays.equals(in.readNBytes(PARQUET_MAGIC.length), PARQUET_MAGIC);
        }
    }
}
