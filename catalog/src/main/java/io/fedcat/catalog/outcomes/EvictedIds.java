package io.fedcat.catalog.outcomes;

import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.model.request.RequestId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import org.pcollections.TreePMap;

/**
 * Hashes of the ids whose outcomes the budget has pushed out. Without them another principal's retry would apply again. A time
 * alone would not do, because one principal's flood would then make everybody's new ids look forgotten.
 */
final class EvictedIds {
    static final EvictedIds NONE = new EvictedIds(TreePMap.empty(), 0, 0);

    /** Younger hashes stay whatever the budget, so that no flood can make a fresh id look forgotten. */
    private static final long LEAST_MEMORY_MS = Duration.ofSeconds(30).toMillis();

    private static final int COHORT_FOOTPRINT = 96;

    /** Sorted hashes, by the end of their cohort. The arrays are never changed. */
    private final TreePMap<Long, int[]> cohorts;

    /** Every request asks for these two. */
    private final long oldestEndMs;

    private final long newestEndMs;
    private final long footprint;

    /** Any id that was born before this time may have been pushed out, since those hashes are gone too. */
    private final long unsureBelowMs;

    private EvictedIds(TreePMap<Long, int[]> cohorts, long footprint, long unsureBelowMs) {
        this.cohorts = cohorts;
        this.oldestEndMs = cohorts.isEmpty() ? Long.MAX_VALUE : cohorts.firstKey();
        this.newestEndMs = cohorts.isEmpty() ? 0 : cohorts.lastKey();
        this.footprint = footprint;
        this.unsureBelowMs = unsureBelowMs;
    }

    boolean mayContain(Attempt attempt) {
        RequestId id = attempt.id();
        long cohortEnd = OutcomeStore.cohortEnd(id);
        int[] hashes = cohortEnd > newestEndMs ? null : cohorts.get(cohortEnd);
        return id.bornMs() < unsureBelowMs
                || (hashes != null && Arrays.binarySearch(hashes, OutcomeStore.hashOf(id)) >= 0)
                || (hashes != null
                        && attempt.isShared()
                        && Arrays.binarySearch(hashes, Long.hashCode(attempt.digest())) >= 0);
    }

    EvictedIds plus(long cohortEnd, IntStream hashes) {
        int[] before = cohorts.get(cohortEnd);
        int[] after = (before == null ? hashes : IntStream.concat(Arrays.stream(before), hashes))
                .sorted()
                .toArray();
        long growth = footprintOf(after) - (before == null ? 0 : footprintOf(before));
        return new EvictedIds(cohorts.plus(cohortEnd, after), footprint + growth, unsureBelowMs);
    }

    /** Drops the hashes that are old, and the oldest of the others while they take more than that many bytes. */
    EvictedIds within(long mostBytes, long clockMs) {
        EvictedIds kept = this;
        while (!kept.cohorts.isEmpty()) {

            boolean isSurplus = kept.footprint > mostBytes && clockMs - kept.oldestEndMs >= LEAST_MEMORY_MS;
            if (!isSurplus && !OutcomeStore.isOld(kept.oldestEndMs, clockMs)) {
                break;
            }
            kept = new EvictedIds(
                    kept.cohorts.minusFirstEntry(),
                    kept.footprint - footprintOf(kept.cohorts.firstEntry().getValue()),
                    Math.max(kept.unsureBelowMs, kept.oldestEndMs));
        }
        return kept;
    }

    private static long footprintOf(int[] hashes) {
        return COHORT_FOOTPRINT + (long) Integer.BYTES * hashes.length;
    }

    void write(FrameWriter out) throws IOException {
        out.item().number(unsureBelowMs);
        out.items(cohorts.entrySet(), (item, cohort) -> {
            ByteBuffer hashes = ByteBuffer.allocate(Integer.BYTES * cohort.getValue().length);
            hashes.asIntBuffer().put(cohort.getValue());
            item.number(cohort.getKey()).bytes(hashes.array());
        });
    }

    static EvictedIds read(FrameReader in) throws IOException {
        EvictedIds read = new EvictedIds(TreePMap.empty(), 0, in.item().number());
        for (Map.Entry<Long, byte[]> cohort : in.items(item -> Map.entry(item.number(), item.bytes()))) {
            int[] hashes = new int[cohort.getValue().length / Integer.BYTES];
            ByteBuffer.wrap(cohort.getValue()).asIntBuffer().get(hashes);
            read = read.plus(cohort.getKey(), Arrays.stream(hashes));
        }
        return read;
    }
}
