package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.history.Call;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * All the attempts under one id. If it was decided, that happened at one instant between {@code sent} and
 * {@code decided}.
 *
 * @param sent when it was first sent
 * @param decided when an outcome was first received; {@link Long#MAX_VALUE} if none ever was
 */
public record Submission(
        RequestId id,
        Request<?> request,
        long sent,
        long decided,
        @Nullable Outcome<?> outcome) {
    public <R extends Receipt> Optional<R> receipt(Class<R> type) {
        return outcome instanceof Outcome.Saved<?> saved && type.isInstance(saved.receipt())
                ? Optional.of(type.cast(saved.receipt()))
                : Optional.empty();
    }

    public Optional<ErrorCode> refusal() {
        return outcome instanceof Outcome.Refused<?> refused ? Optional.of(refused.code()) : Optional.empty();
    }

    boolean isRefused(ErrorCode code) {
        return refusal().equals(Optional.of(code));
    }

    Commit commit() {
        return (Commit) request;
    }

    /** Of a saved commit. */
    long version() {
        return receipt(Receipt.Committed.class).orElseThrow().version();
    }

    @Override
    public String toString() {
        String end = outcome == null ? "no outcome" : outcome + " at " + Call.at(decided);
        return "request %s (sent at %s; %s) %s".formatted(id, Call.at(sent), end, request);
    }
}
