package io.fedcat.server.simulation;

import io.fedcat.model.cluster.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The messages under way. None arrives until a test says so, and a request may outlive the process that sent it. */
final class Wire {
    enum Kind {
        VOTE,
        APPEND,
        REPORT,
        CONFIRM,
        AUDIT
    }

    record Message(Kind kind, Member from, Member to, Runnable arrival, Runnable loss) {}

    private final Function<Member, @Nullable Incarnation> running;
    private final List<Message> underWay = new ArrayList<>();

    Wire(Function<Member, @Nullable Incarnation> running) {
        this.running = running;
    }

    /**
     * The request reaches whichever process runs at {@code to} by then. The reply reaches only the one that asked. These
     * are callbacks, because a future would swallow the violation that one of them finds.
     */
    <T> void call(
            Kind kind,
            Incarnation asker,
            Member to,
            Function<Incarnation, Optional<T>> handler,
            Consumer<T> onReply,
            Runnable onLoss) {
        Runnable loss = ifRunning(asker, onLoss);
        Runnable arrival = () -> {
            Incarnation receiver = running.apply(to);
            if (receiver == null) {
                loss.run();
                return;
            }
            Runnable back = handler.apply(receiver)
                    .map(reply -> ifRunning(asker, () -> onReply.accept(reply)))
                    .orElse(loss);
            underWay.add(new Message(kind, to, asker.self, back, loss));
        };
        underWay.add(new Message(kind, asker.self, to, arrival, loss));
    }

    /** A call for code that breaks no promise by itself. */
    <T> CompletableFuture<T> ask(Kind kind, Incarnation asker, Member to, Function<Incarnation, Optional<T>> handler) {
        CompletableFuture<T> reply = new CompletableFuture<>();
        call(kind, asker, to, handler, reply::complete, () -> reply.completeExceptionally(new CancellationException()));
        return reply;
    }

    /** Puts a reply under way again, which takes it out of the future that it came in. */
    void post(Kind kind, Member from, Incarnation asker, Runnable arrival) {
        underWay.add(new Message(kind, from, asker.self, ifRunning(asker, arrival), () -> {}));
    }

    /** Delivers these messages, and the replies and further requests that are among them too. */
    void drain(Predicate<Message> which) {
        while (underWay.stream().anyMatch(which)) {
            deliver(which);
        }
    }

    /** Delivers these messages, but not the replies to them. */
    void deliver(Predicate<Message> which) {
        take(which).forEach(message -> message.arrival.run());
    }

    void lose(Predicate<Message> which) {
        take(which).forEach(message -> message.loss.run());
    }

    private List<Message> take(Predicate<Message> which) {
        List<Message> taken = new ArrayList<>();
        underWay.removeIf(message -> which.test(message) && taken.add(message));
        return taken;
    }

    private Runnable ifRunning(Incarnation asker, Runnable event) {
        return () -> {
            if (asker.equals(running.apply(asker.self))) {
                event.run();
            }
        };
    }
}
