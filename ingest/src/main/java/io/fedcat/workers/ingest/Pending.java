package io.fedcat.workers.ingest;

import io.fedcat.model.codec.Omittable;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A batch that may be in a log, in whole or in part. The note names it before any of it is appended.
 *
 * @param digests of the input up to its end
 * @param writer only a UUID will do. Whoever may write to the table may set a note, and must not make a collector delete a
 *     file or abort a transaction of their choice.
 * @param batch what its records are stamped with. Each attempt has its own.
 * @param laneCount among how many lanes its rows are dealt, also by later attempts
 * @param dealing see {@link Batch#dealing}
 * @param from for each lane that is not known to have its rows, a position before them
 * @param found the lanes that are known to have their rows
 * @param settled whether the other lanes are known to lack theirs, for good
 */
record Pending(
        Digests digests,
        UUID writer,
        UUID batch,
        int laneCount,
        long dealing,
        Map<Integer, Long> from,
        List<Integer> found,
        @Omittable boolean settled) {

    Pending settledWith(Collection<Integer> lanes) {
        Map<Integer, Long> lacking = from.entrySet().stream()
                .filter(lane -> !lanes.contains(lane.getKey()))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        List<Integer> all = Stream.concat(found.stream(), lanes.stream()).toList();
        return new Pending(digests, writer, batch, laneCount, dealing, lacking, all, true);
    }
}
