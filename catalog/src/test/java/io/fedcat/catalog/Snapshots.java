package io.fedcat.catalog;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Snapshots in memory. */
public final class Snapshots {
    private Snapshots() {}

    public static byte[] of(Catalog catalog) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            CatalogSnapshot.write(catalog, bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    public static Catalog restore(byte[] snapshot) {
        try {
            return CatalogSnapshot.read(new ByteArrayInputStream(snapshot));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
