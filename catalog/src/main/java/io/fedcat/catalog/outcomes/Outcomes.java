package io.fedcat.catalog.outcomes;

import io.fedcat.catalog.budget.Capacity;
import io.fedcat.catalog.collections.PackedMap;
import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.RequestKind;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rule 8: the first outcome of each recent request, refusals included, so that a retry gets the same one.
 *
 * <p>They are kept by principal, so that a flood cannot make the catalog forget anybody else's outcome. Any reader may send
 * requests about pins, so those are also kept apart from the rest. A retry has the kind and the principal of its first attempt,
 * and so meets the same store.
 */
public final class Outcomes {
    public static final Outcomes EMPTY = forgottenBelow(0);

    private final SharedOutcomes ofPins;
    private final SharedOutcomes ofOthers;

    private Outcomes(SharedOutcomes ofPins, SharedOutcomes ofOthers) {
        this.ofPins = ofPins;
        this.ofOthers = ofOthers;
    }

    /** It has forgotten every id that was born before that time, and knows no other. */
    public static Outcomes forgottenBelow(long clockMs) {
        return new Outcomes(SharedOutcomes.forgottenBelow(clockMs), SharedOutcomes.forgottenBelow(clockMs));
    }

    /** The answer that follows from the id alone, or null if the request is new and must be decided. */
    public @Nullable Answer answerById(RequestKind kind, Attempt attempt, long clockMs) {
        SharedOutcomes own = kind.isAboutPin() ? ofPins : ofOthers;
        SharedOutcomes other = kind.isAboutPin() ? ofOthers : ofPins;
        Answer answer = own.answerById(attempt, clockMs);
        boolean askedAll = own.stores().size() == 1
                && own.stores().containsKey(attempt.principal())
                && other.storeWith(attempt) == null;
        return answer != null || askedAll ? answer : remembered(attempt, clockMs);
    }

    /** Likewise for a request that an operator has skipped. Its kind is unknown, so it is new only if it is new to both classes. */
    public @Nullable Answer answerToSkipped(Attempt attempt, long clockMs) {
        if (storeWith(attempt) != null) {
            return remembered(attempt, clockMs);
        }
        Answer asOther = ofOthers.answerById(attempt, clockMs);
        return asOther == null ? ofPins.answerById(attempt, clockMs) : asOther;
    }

    public boolean contains(String principal, RequestId id) {
        return ofOthers.storeOf(principal).contains(id)
                || ofPins.storeOf(principal).contains(id);
    }

    public Outcomes remember(
            RequestKind kind, Attempt attempt, Outcome<?> outcome, long clockMs, Capacity capacity, FormatLevel level) {
        return kind.isAboutPin()
                ? new Outcomes(ofPins.remember(attempt, outcome, clockMs, capacity.pinOutcomeBytes(), level), ofOthers)
                : new Outcomes(
                        ofPins, ofOthers.remember(attempt, outcome, clockMs, capacity.outcomeBytes(level), level));
    }

    /** Records the refusal of a skipped request in each class that would otherwise let a retry take effect. */
    public Outcomes rememberSkipped(
            Attempt attempt, Outcome<?> refusal, long clockMs, Capacity capacity, FormatLevel level) {
        if (storeWith(attempt) != null) {
            return this;
        }
        return new Outcomes(
                ofPins.answerById(attempt, clockMs) == null
                        ? ofPins.remember(attempt, refusal, clockMs, capacity.pinOutcomeBytes(), level)
                        : ofPins,
                ofOthers.answerById(attempt, clockMs) == null
                        ? ofOthers.remember(attempt, refusal, clockMs, capacity.outcomeBytes(level), level)
                        : ofOthers);
    }

    public Outcomes forgetOld(long clockMs) {
        return new Outcomes(ofPins.forgetOld(clockMs), ofOthers.forgetOld(clockMs));
    }

    private @Nullable Answer remembered(Attempt attempt, long clockMs) {
        OutcomeStore store = storeWith(attempt);
        return store == null ? null : store.answerById(attempt, clockMs);
    }

    private @Nullable OutcomeStore storeWith(Attempt attempt) {
        OutcomeStore store = ofOthers.storeWith(attempt);
        return store == null ? ofPins.storeWith(attempt) : store;
    }

    List<PackedMap> cohorts() {
        return Stream.of(ofPins, ofOthers)
                .flatMap(shared -> shared.stores().values().stream())
                .flatMap(OutcomeStore::cohorts)
                .toList();
    }

    public void write(FrameWriter out) throws IOException {
        write(out, (item, cohort) -> cohort.write(item));
    }

    void write(FrameWriter out, BiConsumer<ByteWriter, PackedMap> encoder) throws IOException {
        ofPins.write(out, encoder);
        ofOthers.write(out, encoder);
    }

    public static Outcomes read(FrameReader in) throws IOException {
        return read(in, PackedMap::read);
    }

    static Outcomes read(FrameReader in, Function<ByteReader, PackedMap> decoder) throws IOException {
        return new Outcomes(SharedOutcomes.read(in, decoder), SharedOutcomes.read(in, decoder));
    }
}
