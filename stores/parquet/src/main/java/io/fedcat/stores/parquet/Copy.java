package io.fedcat.stores.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;

/** A file that the front lists in place of another, which it may not change and which stock engines would misread. */
public interface Copy {
    /** Where a copy has been written. */
    record Stored(String path, long bytes) {}

    /** Of the original. */
    String location();

    /** Of all that decides the content, so that any front can use what another wrote. */
    UUID digest();

    /** Whether a file that has the digest in its name was written to its end. */
    boolean isWhole(Stored found);

    /**
     * Checks some of a copy. No stock engine does, and {@code verify} reads only the original.
     *
     * @param round counts the checks of this copy, which take its parts in turn
     */
    boolean isIntact(InputFile copy, long round);

    /** @param start of its path */
    Stored writeTo(FileIO io, String start);

    static UUID digestOf(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(UTF_8));
    }
}
