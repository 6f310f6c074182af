package io.fedcat.harness.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.harness.bench.subject.Session;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Correct;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.RequestId;
import java.lang.reflect.InvocationHandler;
import java.util.concurrent.CompletableFuture;

/** fedcat, behind clients that answer each correction late, and never learn the outcome of a change of schema. */
public final class StarvingSubject extends InterceptingSubject {
    private static final int CORRECTION_DELAY_MS = 1500;

    @Override
    public String name() {
        return "starver";
    }

    @Override
    InvocationHandler intercept(Session session) {
        return (proxy, method, arguments) -> method.getName().equals("submit") && arguments[0] instanceof Commit commit
                ? submit(session, commit)
                : method.invoke(session, arguments);
    }

    private static CompletableFuture<?> submit(Session session, Commit commit) {
        if (commit.changes().get(0) instanceof Alter) {
            return CompletableFuture.completedFuture(new Outcome.Unknown<>(RequestId.random(0), true, "forgotten"));
        }
        return commit.changes().get(0) instanceof Correct
                ? session.submit(commit)
                        .thenApplyAsync(
                                outcome -> outcome,
                                CompletableFuture.delayedExecutor(CORRECTION_DELAY_MS, MILLISECONDS))
                : session.submit(commit);
    }
}
