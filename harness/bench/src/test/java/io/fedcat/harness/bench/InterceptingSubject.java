package io.fedcat.harness.bench;

import io.fedcat.harness.bench.fedcat.FedcatSubject;
import io.fedcat.harness.bench.subject.Cluster;
import io.fedcat.harness.bench.subject.ClusterPlan;
import io.fedcat.harness.bench.subject.Session;
import io.fedcat.harness.bench.subject.Subject;
import io.fedcat.harness.bench.subject.Target;
import io.fedcat.harness.bench.subject.Tuning;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.util.List;

/** A real fedcat cluster whose client sessions pass through a subclass, which plants a defect that the benchmark must notice. */
abstract class InterceptingSubject implements Subject {
    private final FedcatSubject fedcat = new FedcatSubject();

    /** Returns the handler of every call that the benchmark makes on the given session. */
    abstract InvocationHandler intercept(Session session);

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
                return (Session) Proxy.newProxyInstance(
                        Session.class.getClassLoader(), new Class<?>[] {Session.class}, intercept(honest.open()));
            }
        };
    }
}
