package io.fedcat.catalog.outcomes;

import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.request.RequestId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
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

    /**
     * Those of one cohort. The arrays are sorted, and never changed.
     *
     * @param digests whole, from format level 17 on. Anybody can find a request whose digest shares 32 bits with another's
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Cohort(int[] hashes, long[] digests) {
        boolean mayContain(Attempt attempt) {
            return Arrays.binarySearch(hashes, OutcomeStore.hashOf(attempt.id())) >= 0
                    || (attempt.isShared()
                            && (Arrays.binarySearch(hashes, Long.hashCode(attempt.digest())) >= 0
                                    || Arrays.binarySearch(digests, attempt.digest()) >= 0));
        }

        long footprint() {
            return COHORT_FOOTPRINT + (long) Integer.BYTES * hashes.length + (long) Long.BYTES * digests.length;
        }
    }

    /** By the end of each. */
    private final TreePMap<Long, Cohort> cohorts;

    /** Every request asks for these two. */
    private final long oldestEndMs;

    private final long newestEndMs;
    private final long footprint;

    /** Any id that was born before this time may have been pushed out, since those hashes are gone too. */
    private final long unsureBelowMs;

    private EvictedIds(TreePMap<Long, Cohort> cohorts, long footprint, long unsureBelowMs) {
        this.cohorts = cohorts;
        this.oldestEndMs = cohorts.isEmpty() ? Long.MAX_VALUE : cohorts.firstKey();
        this.newestEndMs = cohorts.isEmpty() ? 0 : cohorts.lastKey();
        this.footprint = footprint;
        this.unsureBelowMs = unsureBelowMs;
    }

    boolean mayContain(Attempt attempt) {
        RequestId id = attempt.id();
        long cohortEnd = OutcomeStore.cohortEnd(id);
        Cohort cohort = cohortEnd > newestEndMs ? null : cohorts.get(cohortEnd);
        return id.bornMs() < unsureBelowMs || (cohort != null && cohort.mayContain(attempt));
    }

    EvictedIds plus(long cohortEnd, IntStream hashes, LongStream digests) {
        Cohort before = cohorts.get(cohortEnd);
        Cohort after = new Cohort(
                (before == null ? hashes : IntStream.concat(Arrays.stream(before.hashes), hashes))
                        .sorted()
                        .toArray(),
                (before == null ? digests : LongStream.concat(Arrays.stream(before.digests), digests))
                        .sorted()
                        .toArray());
        long growth = after.footprint() - (before == null ? 0 : before.footprint());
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
                    kept.footprint - kept.cohorts.firstEntry().getValue().footprint(),
                    Math.max(kept.unsureBelowMs, kept.oldestEndMs));
        }
        return kept;
    }

    void write(FrameWriter out) throws IOException {
        out.item().number(unsureBelowMs);
        out.items(cohorts.entrySet(), (item, each) -> {
            Cohort cohort = each.getValue();
            ByteBuffer hashes = ByteBuffer.allocate(Integer.BYTES * cohort.hashes.length);
            hashes.asIntBuffer().put(cohort.hashes);
            item.number(each.getKey()).bytes(hashes.array());
            if (item.level().has(FormatLevel.LEVEL_17)) {
                ByteBuffer digests = ByteBuffer.allocate(Long.BYTES * cohort.digests.length);
                digests.asLongBuffer().put(cohort.digests);
                item.bytes(digests.array());
            }
        });
    }

    static EvictedIds read(FrameReader in) throws IOException {
        EvictedIds read = new EvictedIds(TreePMap.empty(), 0, in.item().number());
        for (Map.Entry<Long, Cohort> each : in.items(item -> Map.entry(item.number(), readCohort(item)))) {
            read = read.plus(
                    each.getKey(), Arrays.stream(each.getValue().hashes), Arrays.stream(each.getValue().digests));
        }
        return read;
    }

    private static Cohort readCohort(ByteReader in) {
        byte[] hashes = in.bytes();
        byte[] digests = in.level().has(FormatLevel.LEVEL_17) ? in.bytes() : new byte[0];
        Cohort cohort = new Cohort(new int[hashes.length / Integer.BYTES], new long[digests.length / Long.BYTES]);
        ByteBuffer.wrap(hashes).asIntBuffer().get(cohort.hashes);
        ByteBuffer.wrap(digests).asLongBuffer().get(cohort.digests);
        return cohort;
    }
}
