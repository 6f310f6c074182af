package io.fedcat.harness.bench;

import static java.util.Objects.requireNonNull;

import io.fedcat.harness.bench.fedcat.FedcatSubject;
import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.harness.bench.subject.Answer;
import io.fedcat.harness.bench.subject.Cluster;
import io.fedcat.harness.bench.subject.ClusterPlan;
import io.fedcat.harness.bench.subject.Session;
import io.fedcat.harness.bench.subject.Subject;
import io.fedcat.harness.bench.subject.Target;
import io.fedcat.harness.bench.subject.Tuning;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.TableName;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** fedcat, behind clients that plant two wrong answers in each generator: a stale cut, and a cut with one bound off by one. */
public final class LyingSubject implements Subject {
    private static final int HONEST_CUTS = 10;

    private final FedcatSubject fedcat = new FedcatSubject();
    private final AtomicReference<@Nullable Answer> first = new AtomicReference<>();
    private final AtomicInteger newerCuts = new AtomicInteger();
    private final AtomicInteger turns = new AtomicInteger();

    @Override
    public String name() {
        return "liar";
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
                InvocationHandler lies =
                        (proxy, method, arguments) -> method.getName().equals("cut")
                                ? cut(session, (TableName) arguments[0])
                                : method.invoke(session, arguments);
                return (Session)
                        Proxy.newProxyInstance(Session.class.getClassLoader(), new Class<?>[] {Session.class}, lies);
            }
        };
    }

    /** It lies only after newer cuts than the first were delivered, so that the first is certainly stale by then. */
    private CompletableFuture<Answer> cut(Session session, TableName table) {
        int turn = newerCuts.get() < HONEST_CUTS ? 0 : turns.incrementAndGet();
        return session.cut(table).thenApply(answer -> {
            first.compareAndSet(null, answer);
            Answer old = requireNonNull(first.get());
            if (answer.version() > old.version()) {
                newerCuts.incrementAndGet();
            }
            return switch (turn) {
                case 1 -> withWrongBound(answer);
                case 2 -> old;
                default -> answer;
            };
        });
    }

    private static Answer withWrongBound(Answer answer) {
        Source log = answer.table().source(TablePlan.LOG);
        LaneBounds lanes = log.lanes();
        LaneBounds wrong =
                new LaneBounds(lanes.start(), lanes.end().with(200, lanes.end().get(200) + 1), lanes.revision());
        return new Answer(answer.version(), answer.pinnedForMs(), answer.table().with(log.with(wrong)));
    }
}
