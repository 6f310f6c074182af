package io.fedcat.workers.collect;

import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Edits;
import io.fedcat.stores.dead.DeadFiles;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Keeps both copies of a table's dead files sound. Each round compares their lengths, but reads only those that are new or due. */
final class DeadCopies {
    private static final Duration READ_EVERY = Duration.ofDays(1);

    private final Map<DeadFile, Long> readAtNanos = new HashMap<>();

    void mend(DeadFiles files, long asOf, Edits edits) {
        long now = System.nanoTime();
        readAtNanos.keySet().retainAll(Set.copyOf(edits.dead()));
        readAtNanos.values().removeIf(at -> now - at > READ_EVERY.toNanos());
        files.mend(asOf, edits, file -> !readAtNanos.containsKey(file));
        edits.dead().forEach(file -> readAtNanos.putIfAbsent(file, now));
    }
}
