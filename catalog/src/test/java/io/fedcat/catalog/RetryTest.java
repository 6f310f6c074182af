package io.fedcat.catalog;

import static io.fedcat.catalog.Fixture.TTL_MS;
import static io.fedcat.catalog.Fixture.assertRefused;
import static io.fedcat.model.claim.ClaimKind.WRITE;
import static io.fedcat.model.error.ErrorCode.BOUND_AHEAD;
import static io.fedcat.model.error.ErrorCode.ID_REUSED;
import static io.fedcat.model.error.ErrorCode.MALFORMED;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.catalog.budget.Capacity;
import io.fedcat.catalog.outcomes.Answer;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.TakePin;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Rule 8: a retry gets the first outcome, or is told that it is unknown. It never applies twice. */
class RetryTest {
    private static final RequestId ID = new RequestId(0, "first");

    private final Fixture f = new Fixture();

    @Test
    void aSavedCommitStaysSavedAfterATakeoverAndARestore() {
        Commit commit = Commit.of("tester", f.publication("log", 0, 10));
        Answer first = f.send(ID, commit);
        f.claim("log", WRITE);
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));

        assertThat(f.send(ID, commit))
                .isEqualTo(first)
                .isEqualTo(new Answer.Decided(new Outcome.Saved<>(new Receipt.Committed(2))));
        assertThat(f.catalog.version()).isEqualTo(2);
    }

    @Test
    void aRefusedCommitStaysRefusedThoughItWouldNowFit() {
        Commit early = Commit.of("tester", f.copy("log", 0, 10));
        Answer first = f.send(ID, early);
        f.publish("log", 0, 10);

        assertThat(f.send(ID, early)).isEqualTo(first);
        assertRefused(((Answer.Decided) first).outcome(), BOUND_AHEAD);
        f.submit(early).orThrow();
    }

    @Test
    void anIdCannotBeUsedForAnotherRequest() {
        f.send(ID, pin("one"));

        assertRejected(f.send(ID, pin("two")), ID_REUSED);
        assertThat(f.catalog.pins().pins()).hasSize(1);
    }

    @Test
    void anIdFromTheFutureIsRejectedAndNotRemembered() {
        RequestId ahead = new RequestId(60_001, "ahead");

        assertRejected(f.send(ahead, pin("one")), MALFORMED);
        assertRejected(f.send(new RequestId(Long.MAX_VALUE, "far"), pin("one")), MALFORMED);
        f.tick(1);
        assertThat(f.send(ahead, pin("two"))).isInstanceOf(Answer.Decided.class);
    }

    @Test
    void aForgottenIdIsUnknownAndNeverApplies() {
        Answer first = f.send(ID, pin("one"));
        f.tick(Duration.ofMinutes(15).toMillis());
        assertThat(f.send(ID, pin("one"))).isEqualTo(first);

        f.tick(250);

        assertThat(isForgotten(f.send(ID, pin("one")))).isTrue();
        assertThat(f.catalog.pins().pins()).isEmpty();
    }

    @Test
    void aMillionLaterOutcomesPushOutTheOldest() {
        useHeapOf4GiB();
        Request<?> request = new RenewClaims(List.of(f.claim("log", WRITE)));
        f.send(ID, request);
        f.tick(250);
        // 64 MiB hold so many outcomes of 64 bytes, beside two cohorts of 384. The first cohort has three.
        int room = ((64 << 20) - 2 * 384) / 64 - 3;
        IntStream.range(0, room).forEach(i -> f.submit(request));
        assertThat(isForgotten(f.send(ID, request))).isFalse();

        f.submit(request);
        assertThat(isForgotten(f.send(ID, request))).isTrue();
    }

    @Test
    void largeOutcomesAreForgottenSooner() {
        useHeapOf4GiB();
        Request<?> request = new RenewClaims(
                LongStream.range(-RenewClaims.MAX_TOKENS, 0).boxed().toList());
        f.send(ID, request);
        IntStream.range(0, 2000).forEach(i -> f.submit(request));

        assertThat(isForgotten(f.send(ID, request))).isTrue();
    }

    private void useHeapOf4GiB() {
        f.capacity = new Capacity(Capacity.NO_LIMIT, 4L << 30, Capacity.NO_LIMIT, Capacity.NO_LIMIT);
        f.tick(0);
    }

    @Test
    void aFloodOfIdsFromAheadDoesNotMakeThePresentForgotten() {
        Request<?> large = new RenewClaims(
                LongStream.range(-RenewClaims.MAX_TOKENS, 0).boxed().toList());
        IntStream.range(0, 2000).forEach(i -> f.send(new RequestId(60_000, "flood" + i), large));

        assertThat(isForgotten(f.send(ID, pin("one")))).isFalse();
        assertRejected(f.send(new RequestId(60_000, "more"), large), ErrorCode.OVERLOADED);
        assertThat(f.send(new RequestId(60_000, "flood0"), large)).isInstanceOf(Answer.Decided.class);
    }

    private static TakePin pin(String name) {
        return new TakePin(name, null, "tester", TTL_MS);
    }

    private static boolean isForgotten(Answer answer) {
        return ((Answer.Decided) answer).outcome() instanceof Outcome.Unknown<?> unknown && unknown.forgotten();
    }

    private static void assertRejected(Answer answer, ErrorCode code) {
        assertThat(((Answer.Rejected) answer).problem().code()).isEqualTo(code);
    }
}
