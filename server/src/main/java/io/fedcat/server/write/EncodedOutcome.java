package io.fedcat.server.write;

import static java.util.Objects.requireNonNull;

import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.Command;
import io.fedcat.catalog.outcomes.Answer;
import io.fedcat.model.access.Identity;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.OutcomeJson;
import io.fedcat.model.request.Submission;
import io.fedcat.server.state.Result;

/**
 * The state machine's answer to a request, ready to be sent.
 *
 * @param json the {@link Outcome}
 * @param clockMs the catalog clock when it was given
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record EncodedOutcome(int httpStatus, long clockMs, byte[] json) {
    /** @throws CatalogException if the request was turned away for its id */
    public static EncodedOutcome of(Result result) {
        if (result.answer() instanceof Answer.Rejected rejected) {
            throw new CatalogException(rejected.problem());
        }
        Outcome<?> outcome = ((Answer.Decided) requireNonNull(result.answer())).outcome();
        int status = outcome instanceof Outcome.Saved ? 200 : outcome instanceof Outcome.Refused ? 409 : 410;
        return new EncodedOutcome(status, result.clockMs(), OutcomeJson.write(outcome));
    }

    /** The answer to a retry, from a catalog that {@link Catalog#remembers} its id. */
    public static EncodedOutcome ofRetry(Catalog catalog, Identity sender, Submission retry) {
        long clockMs = catalog.clock().clockMs();
        Command again = Command.Submit.of(clockMs, retry, sender);
        return of(new Result(catalog.apply(again).answer(), clockMs));
    }

    static EncodedOutcome decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return new EncodedOutcome(in.upTo(599), in.number(), in.bytes());
    }

    byte[] encode() {
        return new ByteWriter().number(httpStatus).number(clockMs).bytes(json).toArray();
    }
}
