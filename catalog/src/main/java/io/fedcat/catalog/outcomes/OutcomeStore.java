package io.fedcat.catalog.outcomes;

import io.fedcat.catalog.collections.PackedMap;
import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.RequestId;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The first outcomes of one principal's recent requests.
 *
 * <p>The ids that were born in one quarter of a second make a cohort. Cohorts are forgotten whole, the oldest first. So
 * one number separates the ids that may have been decided before from those that surely were not.
 */
final class OutcomeStore {

    /** Room for the outcome of a saved commit. */
    private static final int USUAL_BYTES = 16;

    static final long COHORT_MS = 250;
    private static final long MEMORY_MS = Duration.ofMinutes(15).toMillis();

    /** An entry's footprint is at least this, so that a budget bounds the index too. 64 MiB are room for a million. */
    private static final int MIN_ENTRY_FOOTPRINT = 64;

    /** What the objects of a cohort take. */
    private static final int COHORT_FOOTPRINT = 384;

    /** An id from far ahead would stay for as long, and forgetting it would make every honest id look forgotten. */
    private static final long MAX_AHEAD_MS = Duration.ofMinutes(1).toMillis();

    /** Nor may ids from ahead crowd out the present. No reading of the clock is ahead of it, so honest ids never are. */
    private static final int MAX_BYTES_IN_COHORT_AHEAD = 32 << 10;

    private final Cohorts cohorts;

    private final long entries;
    private final long bytes;
    private final long forgottenBelowMs;

    private OutcomeStore(Cohorts cohorts, long entries, long bytes, long forgottenBelowMs) {
        this.cohorts = cohorts;
        this.entries = entries;
        this.bytes = bytes;
        this.forgottenBelowMs = forgottenBelowMs;
    }

    /** It has forgotten every id that was born before that time, and knows no other. */
    static OutcomeStore forgottenBelow(long clockMs) {
        return new OutcomeStore(Cohorts.NONE, 0, 0, clockMs);
    }

    /** The answer that follows from the id alone, or null if the request is new and must be decided. */
    @Nullable
    Answer answerById(Attempt attempt, long clockMs) {
        RequestId id = attempt.id();
        if (id.bornMs() < forgottenBelowMs) {
            return forgotten(id);
        }
        if (id.bornMs() - clockMs > MAX_AHEAD_MS) {
            return rejected(ErrorCode.MALFORMED.exception(
                    "expected an id that starts with a reading of the catalog clock, now %d; found %s", clockMs, id));
        }
        PackedMap cohort = cohorts.get(cohortEnd(id));
        byte[] remembered = cohort == null ? null : cohort.get(key(id));
        if (remembered == null) {
            return id.bornMs() > clockMs && cohort != null && cohort.length() > MAX_BYTES_IN_COHORT_AHEAD
                    ? rejected(ErrorCode.OVERLOADED.exception(
                            "too many ids are ahead of the catalog clock, now %d, as %s is", clockMs, id))
                    : null;
        }
        ByteReader first = new ByteReader(remembered);
        return first.signed() == attempt.fingerprint()
                ? new Answer.Decided(OutcomeCodec.read(first))
                : rejected(ErrorCode.ID_REUSED.exception(
                        "expected a new id for a new request; found %s, which was used for another", id));
    }

    static Answer forgotten(RequestId id) {
        return new Answer.Decided(new Outcome.Unknown<>(
                id,
                true,
                "the id is older than the outcomes that the catalog remembers; read a cut to see what took effect"));
    }

    boolean contains(RequestId id) {
        return entryOf(id) != null;
    }

    /** Whether its owner's use of the id keeps another principal's attempt from being decided. */
    boolean bars(Attempt other, String owner) {
        byte[] entry = entryOf(other.id());
        if (entry == null || other.digest() == 0) {
            return entry != null;
        }
        long digest = digestIn(new ByteReader(entry));
        return digest == 0
                ? new ByteReader(entry).signed()
                        == (other.fingerprint() ^ other.principal().hashCode() ^ owner.hashCode())
                : digest != Attempt.PRIVATE && digest == other.digest();
    }

    private byte @Nullable [] entryOf(RequestId id) {
        PackedMap cohort = cohorts.get(cohortEnd(id));
        return cohort == null ? null : cohort.get(key(id));
    }

    private static long digestIn(ByteReader entry) {
        entry.signed();
        Outcome<?> unused = OutcomeCodec.read(entry);
        return entry.remaining() == 0 ? 0 : entry.number();
    }

    /** The caller keeps the size within bounds. */
    OutcomeStore plus(Attempt attempt, Outcome<?> outcome) {
        RequestId id = attempt.id();
        ByteWriter value = new ByteWriter(USUAL_BYTES).signed(attempt.fingerprint());
        OutcomeCodec.write(value, outcome);
        if (attempt.digest() != 0) {
            value.number(attempt.digest());
        }
        PackedMap before = Objects.requireNonNullElseGet(cohorts.get(cohortEnd(id)), PackedMap::empty);
        PackedMap after = before.plus(key(id), value);
        return new OutcomeStore(
                cohorts.plus(cohortEnd(id), after),
                entries + 1,
                bytes + after.length() - before.length(),
                forgottenBelowMs);
    }

    /** Roughly the bytes of memory that it takes. */
    long footprint() {
        return Math.max(bytes, MIN_ENTRY_FOOTPRINT * entries) + (long) COHORT_FOOTPRINT * cohorts.size();
    }

    Set<Long> cohortEnds() {
        return cohorts.ends();
    }

    int cohortCount() {
        return cohorts.size();
    }

    long forgottenBelowMs() {
        return forgottenBelowMs;
    }

    /** Whether the cohort that ends at that time has been remembered for long enough. */
    static boolean isOld(long cohortEndMs, long clockMs) {
        return clockMs - cohortEndMs >= MEMORY_MS;
    }

    OutcomeStore forgetOldest() {
        return new OutcomeStore(
                cohorts.withoutOldest(), entries - oldest().count(), bytes - oldest().length(), cohorts.oldestEnd());
    }

    /** Adds the requests that {@link #forgetOldest} forgets: each by its digest if it has one, and otherwise by its id. */
    EvictedIds evictOldestInto(EvictedIds evicted, FormatLevel level) {
        IntStream.Builder hashes = IntStream.builder();
        LongStream.Builder digests = LongStream.builder();
        oldest().forEach((key, value) -> {
            long digest = digestIn(new ByteReader(value));
            if (digest != 0 && level.has(FormatLevel.LEVEL_17)) {
                digests.add(digest);
            } else {
                hashes.add(digest == 0 ? hash(key, 0, key.length) : Long.hashCode(digest));
            }
        });
        return evicted.plus(cohorts.oldestEnd(), hashes.build(), digests.build());
    }

    static int hashOf(RequestId id) {
        byte[] key = key(id);
        return hash(key, 0, key.length);
    }

    /** It is part of the replicated state, so it must never change. */
    private static int hash(byte[] key, int from, int to) {
        long hash = (long) to - from;
        for (int i = from; i < to; i++) {
            hash = Long.rotateLeft((hash ^ key[i]) * 0x9E3779B97F4A7C15L, 29);
        }
        return Long.hashCode(hash);
    }

    private PackedMap oldest() {
        return Objects.requireNonNull(cohorts.get(cohorts.oldestEnd()));
    }

    static long cohortEnd(RequestId id) {
        return (id.bornMs() / COHORT_MS + 1) * COHORT_MS;
    }

    /** A number and a text as {@link ByteWriter} writes them, but in one array. A nonce is short, and in ASCII. */
    private static byte[] key(RequestId id) {
        int offsetMs = (int) (id.bornMs() % COHORT_MS);
        String nonce = id.nonce();
        int start = offsetMs > Byte.MAX_VALUE ? 3 : 2;
        byte[] key = new byte[start + nonce.length()];
        key[0] = (byte) offsetMs;
        key[1] = 1;
        key[start - 1] = (byte) nonce.length();
        for (int i = 0; i < nonce.length(); i++) {
            key[start + i] = (byte) nonce.charAt(i);
        }
        return key;
    }

    private static Answer rejected(CatalogException reason) {
        return new Answer.Rejected(reason.problem());
    }

    /** Oldest first. */
    Stream<PackedMap> cohorts() {
        return cohorts.ends().stream().map(end -> Objects.requireNonNull(cohorts.get(end)));
    }

    void write(FrameWriter out, BiConsumer<ByteWriter, PackedMap> encoder) throws IOException {
        out.item().number(forgottenBelowMs);
        out.items(
                cohorts.ends(),
                (item, end) -> encoder.accept(item.number(end), Objects.requireNonNull(cohorts.get(end))));
    }

    static OutcomeStore read(FrameReader in, Function<ByteReader, PackedMap> decoder) throws IOException {
        OutcomeStore read = new OutcomeStore(Cohorts.NONE, 0, 0, in.item().number());
        for (Map.Entry<Long, PackedMap> each : in.items(item -> Map.entry(item.number(), decoder.apply(item)))) {
            PackedMap cohort = each.getValue();
            read = new OutcomeStore(
                    read.cohorts.plus(each.getKey(), cohort),
                    read.entries + cohort.count(),
                    read.bytes + cohort.length(),
                    read.forgottenBelowMs);
        }
        return read;
    }
}
