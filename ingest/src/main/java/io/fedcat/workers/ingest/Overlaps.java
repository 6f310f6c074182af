package io.fedcat.workers.ingest;

import io.fedcat.data.row.RowHash;
import io.fedcat.model.schema.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an unnamed ingest from writing the rows of another that did not finish. A mended input may have them anywhere, and may come from
 * another path or from a pipe. A file is searched to its end before any more of it is written, and a pipe one batch at a time.
 */
final class Overlaps {
    /** An ingest whose rows are sought. */
    interface Earlier {
        boolean sharesARowWith(Rows rows);

        /**
         * Follows such a find up.
         *
         * @return what is sought from here on, if anything
         * @throws io.fedcat.data.error.StoreException if these rows must not be written
         */
        List<Earlier> foundIn(Rows rows);
    }

    /** One batch, which is hashed only when, and only as, it is needed. */
    static final class Rows {
        private final Batch batch;
        private final Schema schema;
        private final Samples.Comparison samples;
        private @Nullable Set<Long> hashes;
        private final Map<RowHash, long[]> ofValues = new HashMap<>();

        private Rows(Batch batch, Schema schema) {
            this.batch = batch;
            this.schema = schema;
            this.samples = new Samples.Comparison(batch, schema);
        }

        Batch batch() {
            return batch;
        }

        boolean haveOneOf(Beginning beginning) {
            return samples.countOf(beginning.samples()) > 0;
        }

        boolean haveOneOf(WrittenRows written) {
            return written.hasOneOf(schema, hash -> ofValues.computeIfAbsent(hash, any -> batch.hashes(schema, hash)));
        }

        /** By the few rows that the note itself tells of. */
        boolean haveOneOf(IngestNote note) {
            RowTraces traces = note.traces();
            if (note.wroteNothing() || traces == null) {
                return !note.wroteNothing() && haveOneOf(note.beginning());
            }
            if (hashes == null) {
                hashes = RowTraces.hashesOf(batch, schema);
            }
            // Only samples outlast a dropped column.
            return traces.anyAmong(
                            hashes, note.lastRowTried() - note.beginning().skipped())
                    || (note.target().schemaId() != schema.id() && haveOneOf(note.beginning()));
        }
    }

    private final @Nullable StoredInput stored;
    private final Schema schema;
    private List<Earlier> sought;

    Overlaps(List<Earlier> sought, @Nullable StoredInput stored, Schema schema) {
        this.sought = sought;
        this.stored = stored;
        this.schema = schema;
    }

    /** Precedes the writing of each batch. */
    void requireNone(Batch next) {
        if (stored == null) {
            search(next);
        } else if (!sought.isEmpty()) {
            stored.readFrom(next, this::search);
            sought = List.of();
        }
    }

    /** Returns whether anything is still sought. */
    private boolean search(Batch batch) {
        Rows rows = new Rows(batch, schema);
        List<Earlier> still = new ArrayList<>();
        for (Earlier earlier : sought) {
            still.addAll(earlier.sharesARowWith(rows) ? earlier.foundIn(rows) : List.of(earlier));
        }
        sought = still;
        return !still.isEmpty();
    }
}
