package io.fedcat.harness.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.harness.bench.fedcat.FedcatSubject;
import io.fedcat.harness.bench.subject.Cluster;
import io.fedcat.harness.bench.subject.ClusterPlan;
import io.fedcat.harness.bench.subject.Session;
import io.fedcat.harness.bench.subject.Subject;
import io.fedcat.harness.bench.subject.Target;
import io.fedcat.harness.bench.subject.Tuning;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Correct;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.RequestId;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** fedcat, behind clients that answer each correction late, and never learn the outcome of a change of schema. */
public final class StarvingSubject implements Subject {
    private static final int CORRECTION_DELAY_MS = 200;

    private final FedcatSubject fedcat = new FedcatSubject();

    @Override
    public String name() {
        return "starver";
    }

    @Override
    public Cluster start(ClusterPlan plan) {
        return fedcat.start(plan);
    }

    @Override
    public String version(URI node, boolean startedHere) {
        return fedcat.version(node, startedHere);
    }

    @Override
    public Target connect(List<URI> nodes, int threads, Tuning tuning) {
        Target honest = fedcat.connect(nodes, threads, tuning);
        return new Target() {
            @Override
            public Order order() {
                return honest.order();
            }

            @Override
            public Session open() {
                Session session = honest.open();
                InvocationHandler starves = (proxy, method, arguments) ->
                        method.getName().equals("submit") && arguments[0] instanceof Commit commit
                                ? submit(session, commit)
                                : method.invoke(session, arguments);
                return (Session)
                        Proxy.newProxyInstance(Session.class.getClassLoader(), new Class<?>[] {Session.class}, starves);
            }
        };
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
