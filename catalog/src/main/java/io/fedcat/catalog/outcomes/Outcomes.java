package io.fedcat.catalog.outcomes;

import io.fedcat.catalog.Answer;
import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.RequestId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * Rule 8: the first outcome of each recent request, refusals included, so that a retry gets the same one.
 *
 * <p>Outcomes are forgotten from the lowest id up. So one id, the highest forgotten, separates the ids that may have
 * been decided before from those that surely were not.
 */
public final class Outcomes {
    public static final Outcomes EMPTY = new Outcomes(TreePMap.empty(), 0, null);

    private static final long MEMORY_MS = Duration.ofMinutes(15).toMillis();
    private static final int MOST_ENTRIES = 1_000_000;
    private static final long MOST_EXTRA_BYTES = 64 << 20;

    /** An id from far ahead would stay for as long, and forgetting it would make every honest id look forgotten. */
    private static final long MOST_AHEAD_MS = Duration.ofMinutes(1).toMillis();

    private record Entry(int fingerprint, Outcome<?> outcome) {}

    private final TreePMap<RequestId, Entry> entries;
    private final long extraBytes;
    private final @Nullable RequestId lastForgotten;

    private Outcomes(TreePMap<RequestId, Entry> entries, long extraBytes, @Nullable RequestId lastForgotten) {
        this.entries = entries;
        this.extraBytes = extraBytes;
        this.lastForgotten = lastForgotten;
    }

    /** The answer that follows from the id alone, or null if the request is new and must be decided. */
    public @Nullable Answer answerById(RequestId id, int fingerprint, long clockMs) {
        Entry first = entries.get(id);
        if (first != null) {
            return first.fingerprint == fingerprint
                    ? new Answer.Decided(first.outcome)
                    : rejected(ErrorCode.ID_REUSED.exception(
                            "expected a new id for a new request; found %s, which was used for another", id));
        }
        if (lastForgotten != null && id.compareTo(lastForgotten) <= 0) {
            return new Answer.Decided(
                    new Outcome.Unknown<>(
                            id,
                            true,
                            "the id is older than the outcomes that the catalog remembers; read a cut to see what took effect"));
        }
        if (id.bornMs() - clockMs > MOST_AHEAD_MS) {
            return rejected(ErrorCode.MALFORMED.exception(
                    "expected an id that starts with a reading of the catalog clock, now %d; found %s", clockMs, id));
        }
        return null;
    }

    private static Answer rejected(CatalogException reason) {
        return new Answer.Rejected(reason.problem());
    }

    public Outcomes remember(RequestId id, int fingerprint, Outcome<?> outcome) {
        Outcomes kept = new Outcomes(
                entries.plus(id, new Entry(fingerprint, outcome)), extraBytes + extraBytes(outcome), lastForgotten);
        while (kept.entries.size() > MOST_ENTRIES || kept.extraBytes > MOST_EXTRA_BYTES) {
            kept = kept.forgetFirst();
        }
        return kept;
    }

    public Outcomes forgetOld(long clockMs) {
        Outcomes kept = this;
        while (!kept.entries.isEmpty() && clockMs - kept.entries.firstKey().bornMs() > MEMORY_MS) {
            kept = kept.forgetFirst();
        }
        return kept;
    }

    private Outcomes forgetFirst() {
        Map.Entry<RequestId, Entry> first = entries.firstEntry();
        return new Outcomes(
                entries.minusFirstEntry(), extraBytes - extraBytes(first.getValue().outcome), first.getKey());
    }

    /** An estimate of the memory that an outcome takes beyond what every entry does. */
    private static long extraBytes(Outcome<?> outcome) {
        final long smallObject = 32;
        if (outcome instanceof Outcome.Refused<?> refused) {
            return refused.message().length();
        }
        Receipt receipt = outcome.orThrow();
        if (receipt instanceof Receipt.Granted granted) {
            return granted.claim().holder().length()
                    + smallObject * granted.claim().lanes().runs().size();
        }
        if (receipt instanceof Receipt.Pinned pinned) {
            return (long) pinned.pin().name().length() + pinned.pin().holder().length();
        }
        return receipt instanceof Receipt.Renewed renewed
                ? smallObject * renewed.ended().size()
                : 0;
    }

    public void write(FrameWriter out) throws IOException {
        out.item().list(Stream.ofNullable(lastForgotten).toList(), OutcomeCodec::writeId);
        out.items(entries.entrySet(), (item, entry) -> {
            OutcomeCodec.writeId(item, entry.getKey());
            OutcomeCodec.write(item.signed(entry.getValue().fingerprint), entry.getValue().outcome);
        });
    }

    public static Outcomes read(FrameReader in) throws IOException {
        List<RequestId> forgotten = in.item().list(OutcomeCodec::readId);
        Outcomes read = new Outcomes(TreePMap.empty(), 0, forgotten.isEmpty() ? null : forgotten.get(0));
        for (long left = in.item().number(); left > 0; left--) {
            ByteReader item = in.item();
            read = read.remember(OutcomeCodec.readId(item), (int) item.signed(), OutcomeCodec.read(item));
        }
        return read;
    }
}
