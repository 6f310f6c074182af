package io.fedcat.workers.ingest;

import io.fedcat.model.schema.Schema;
import io.fedcat.workers.input.FileRows;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * An input that can be read once more.
 *
 * @param path its file or directory, without links
 */
public record StoredInput(Path path, Opener opener) {
    public interface Opener {
        FileRows open() throws IOException;
    }

    /** Those of the samples that have one of its rows, wherever that stands after the skipped ones. */
    Set<Samples> sharingRows(Collection<Samples> all, long skipped, Schema schema) {
        Set<Samples> found = new HashSet<>();
        try (FileRows rows = opener.open()) {
            for (long row = 0; row < skipped && rows.hasNext(); row++) {
                rows.next();
            }
            for (Batches batches = new Batches(rows); !found.containsAll(all) && batches.hasNext(); ) {
                Samples.Comparison comparison = new Samples.Comparison(new Batch(batches.next(), 0, 0), schema);
                all.stream().filter(samples -> comparison.countOf(samples) > 0).forEach(found::add);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return found;
    }
}
