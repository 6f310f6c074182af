package io.fedcat.workers.ingest;

import io.fedcat.workers.input.FileRows;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Predicate;

/**
 * An input that can be read once more.
 *
 * @param path its file or directory, without links
 */
public record StoredInput(Path path, Opener opener) {
    public interface Opener {
        FileRows open() throws IOException;
    }

    /** Reads it once more from this batch on, for as long as the reader asks for more. */
    void readFrom(Batch first, Predicate<Batch> reader) {
        try (FileRows rows = opener.open()) {
            for (long row = 1; row < first.firstNumber() && rows.hasNext(); row++) {
                rows.next();
            }
            long before = first.before();
            boolean wanted = true;
            for (Batches batches = new Batches(rows); wanted && batches.hasNext(); ) {
                Batch batch = new Batch(batches.next(), first.skipped(), before);
                before += batch.rows().size();
                wanted = reader.test(batch);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
