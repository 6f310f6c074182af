package io.fedcat.catalog.outcomes;

import static java.util.Objects.requireNonNullElse;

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
 * <p>Any reader may send requests about pins. Their outcomes are therefore kept apart, and by principal, so that a flood
 * of them cannot make the catalog forget anybody else's outcome. A retry has the kind and the principal of its first attempt,
 * and so meets the same store.
 */
public final class Outcomes {
    public static final Outcomes EMPTY = forgottenBelow(0);

    private final PinOutcomes ofPins;
    private final OutcomeStore ofOthers;

    private Outcomes(PinOutcomes ofPins, OutcomeStore ofOthers) {
        this.ofPins = ofPins;
        this.ofOthers = ofOthers;
    }

    /** It has forgotten every id that was born before that time, and knows no other. */
    public static Outcomes forgottenBelow(long clockMs) {
        return new Outcomes(PinOutcomes.forgottenBelow(clockMs), OutcomeStore.forgottenBelow(clockMs));
    }

    /** The answer that follows from the id alone, or null if the request is new and must be decided. */
    public @Nullable Answer answerById(
            RequestKind kind, String principal, RequestId id, int fingerprint, long clockMs) {
        Answer answer = (kind.isAboutPin() ? ofPins.storeOf(principal) : ofOthers).answerById(id, fingerprint, clockMs);
        if (answer != null) {
            return answer;
        }
        OutcomeStore other = kind.isAboutPin() && ofOthers.contains(id) ? ofOthers : ofPins.storeWith(id);
        return other == null ? null : other.answerById(id, fingerprint, clockMs);
    }

    /** Likewise for a request that an operator has skipped. Its kind is unknown, so it is new only if it is new to both stores. */
    public @Nullable Answer answerToSkipped(String principal, RequestId id, int fingerprint, long clockMs) {
        OutcomeStore pins = requireNonNullElse(ofPins.storeWith(id), ofPins.storeOf(principal));
        Answer asPin = pins.answerById(id, fingerprint, clockMs);
        Answer asOther = ofOthers.answerById(id, fingerprint, clockMs);
        return pins.contains(id) || asOther == null ? asPin : asOther;
    }

    public boolean contains(RequestId id) {
        return ofOthers.contains(id) || ofPins.storeWith(id) != null;
    }

    public Outcomes remember(RequestKind kind, String principal, RequestId id, int fingerprint, Outcome<?> outcome) {
        return kind.isAboutPin()
                ? new Outcomes(ofPins.remember(principal, id, fingerprint, outcome), ofOthers)
                : new Outcomes(ofPins, ofOthers.remember(id, fingerprint, outcome));
    }

    /** Records the refusal of a skipped request in each store that would otherwise let a retry take effect. */
    public Outcomes rememberSkipped(String principal, RequestId id, int fingerprint, Outcome<?> refusal, long clockMs) {
        if (contains(id)) {
            return this;
        }
        boolean isNewAsPin = ofPins.storeOf(principal).answerById(id, fingerprint, clockMs) == null;
        return new Outcomes(
                isNewAsPin ? ofPins.remember(principal, id, fingerprint, refusal) : ofPins,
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
        return new Outcomes(PinOutcomes.read(in), OutcomeStore.read(in));
    }
}
