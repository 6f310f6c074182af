package io.fedcat.catalog.outcomes;

import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.RequestKind;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Rule 8: the first outcome of each recent request, refusals included, so that a retry gets the same one.
 *
 * <p>Any reader may send requests about pins. Their outcomes are therefore kept apart, so that a flood of them cannot make
 * the catalog forget the outcome of a commit. A retry has the kind of its first attempt, and so meets the same store.
 */
public final class Outcomes {
    public static final Outcomes EMPTY = new Outcomes(OutcomeStore.EMPTY, OutcomeStore.EMPTY);

    private final OutcomeStore ofPins;
    private final OutcomeStore ofOthers;

    private Outcomes(OutcomeStore ofPins, OutcomeStore ofOthers) {
        this.ofPins = ofPins;
        this.ofOthers = ofOthers;
    }

    /** It has forgotten every id that was born before that time, and knows no other. */
    public static Outcomes forgottenBelow(long clockMs) {
        return new Outcomes(OutcomeStore.forgottenBelow(clockMs), OutcomeStore.forgottenBelow(clockMs));
    }

    /** The answer that follows from the id alone, or null if the request is new and must be decided. */
    public @Nullable Answer answerById(RequestKind kind, RequestId id, int fingerprint, long clockMs) {
        Answer answer = (kind.isAboutPin() ? ofPins : ofOthers).answerById(id, fingerprint, clockMs);
        OutcomeStore other = kind.isAboutPin() ? ofOthers : ofPins;
        return answer == null && other.contains(id) ? other.answerById(id, fingerprint, clockMs) : answer;
    }

    /** Likewise for a request that an operator has skipped. Its kind is unknown, so it is new only if it is new to both stores. */
    public @Nullable Answer answerToSkipped(RequestId id, int fingerprint, long clockMs) {
        Answer asPin = ofPins.answerById(id, fingerprint, clockMs);
        Answer asOther = ofOthers.answerById(id, fingerprint, clockMs);
        return ofPins.contains(id) || asOther == null ? asPin : asOther;
    }

    public boolean contains(RequestId id) {
        return ofOthers.contains(id) || ofPins.contains(id);
    }

    public Outcomes remember(RequestKind kind, RequestId id, int fingerprint, Outcome<?> outcome) {
        return kind.isAboutPin()
                ? new Outcomes(ofPins.remember(id, fingerprint, outcome), ofOthers)
                : new Outcomes(ofPins, ofOthers.remember(id, fingerprint, outcome));
    }

    /** Records the refusal of a skipped request in each store that would otherwise let a retry take effect. */
    public Outcomes rememberSkipped(RequestId id, int fingerprint, Outcome<?> refusal, long clockMs) {
        return contains(id)
                ? this
                : new Outcomes(
                        ofPins.rememberIfNew(id, fingerprint, refusal, clockMs),
                        ofOthers.rememberIfNew(id, fingerprint, refusal, clockMs));
    }

    public Outcomes forgetOld(long clockMs) {
        return new Outcomes(ofPins.forgetOld(clockMs), ofOthers.forgetOld(clockMs));
    }

    public void write(FrameWriter out) throws IOException {
        ofPins.write(out);
        ofOthers.write(out);
    }

    public static Outcomes read(FrameReader in) throws IOException {
        return new Outcomes(OutcomeStore.read(in), OutcomeStore.read(in));
    }
}
