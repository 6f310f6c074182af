package io.fedcat.harness.bench;

import static java.util.Objects.requireNonNull;

import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.harness.bench.subject.Answer;
import io.fedcat.harness.bench.subject.Session;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.TableName;
import java.lang.reflect.InvocationHandler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** fedcat, behind clients that plant two wrong answers in each generator: a stale cut, and a cut with one bound off by one. */
public final class LyingSubject extends InterceptingSubject {
    private static final int HONEST_CUTS = 10;

    private final AtomicReference<@Nullable Answer> first = new AtomicReference<>();
    private final AtomicInteger newerCuts = new AtomicInteger();
    private final AtomicInteger turns = new AtomicInteger();

    @Override
    public String name() {
        return "liar";
    }

    @Override
    InvocationHandler intercept(Session session) {
        return (proxy, method, arguments) -> method.getName().equals("cut")
                ? cut(session, (TableName) arguments[0])
                : method.invoke(session, arguments);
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
