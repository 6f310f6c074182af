package io.fedcat.catalog.snapshot;

import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import java.time.Duration;

/** A file that successive snapshots share. The main file names it with its checksum, so that no other can stand in for it. */
public record Part(String name, long bytes, int checksum) {
    /** Nothing reads a part while its node runs, so this is how long damage to one can wait for the next start. */
    public static final long LONGEST_LIFE_MS = Duration.ofHours(1).toMillis();

    public void write(ByteWriter out) {
        out.text(name).number(bytes).signed(checksum);
    }

    public static Part read(ByteReader in) {
        Part part = new Part(in.text(), in.number(), (int) in.signed());
        BrokenInvariant.unless(part.name.matches("[a-z]+-\\d+"), "the name of a part", "the snapshot");
        return part;
    }
}
