package io.fedcat.harness.bench.write;

import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.AcquireClaim;
import java.time.Duration;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A writer's claim: taken when it is first needed, renewed from then on, and taken anew if it ends. */
final class KeptClaim {
    /** The workload gives a lifetime only to movers' claims. The other writers never die. */
    private static final Duration WRITE_LIFETIME = Duration.ofHours(1);

    private final Desk desk;
    private final IntFunction<AcquireClaim> request;
    private @Nullable Runnable stopRenewing;
    private long token;
    private int identity;

    /** @param request what to ask for, given the number of the identity that asks */
    KeptClaim(Desk desk, IntFunction<AcquireClaim> request) {
        this.desk = desk;
        this.request = request;
    }

    static KeptClaim toWrite(Desk desk, String source) {
        return new KeptClaim(
                desk,
                identity -> new AcquireClaim(
                        desk.plan.name(),
                        source,
                        ClaimKind.WRITE,
                        LaneSet.NONE,
                        source + "-writer-" + identity,
                        WRITE_LIFETIME.toMillis(),
                        true));
    }

    void withToken(LongConsumer then) {
        if (stopRenewing != null) {
            then.accept(token);
            return;
        }
        desk.claim(request.apply(identity++), claim -> {
            if (claim.token() <= token) {
                desk.wrong("token %d was granted after %d".formatted(claim.token(), token));
            }
            token = claim.token();
            stopRenewing = desk.session.keepRenewed(claim);
            then.accept(token);
        });
    }

    /** Stops renewing it, and gives its token. */
    long retire() {
        drop();
        return token;
    }

    /** Uses a retired claim again, without renewing it. If it has ended, its first commit is refused and another is taken. */
    void resume(long retired) {
        token = retired;
        identity++;
        stopRenewing = () -> {};
    }

    boolean hasSuperseded(long earlierToken) {
        return token > earlierToken;
    }

    void dropIfEnded(ErrorCode refusal) {
        if (refusal == ErrorCode.CLAIM_ENDED) {
            drop();
        }
    }

    /** Leaves the claim unreleased, to expire or be taken over. */
    void drop() {
        if (stopRenewing != null) {
            stopRenewing.run();
            stopRenewing = null;
        }
    }
}
