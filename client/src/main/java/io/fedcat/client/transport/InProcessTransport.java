package io.fedcat.client.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.CatalogTag;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes each call once to an {@link InProcessNode}. Whatever takes a catalog's URL reaches such a node at {@code memory://NAME}. */
public final class InProcessTransport implements Transport {
    public static final String SCHEME = "memory";

    private static final Map<URI, InProcessNode> LISTENING = new ConcurrentHashMap<>();

    private final URI url;
    private final InProcessNode node;
    private final Tasks tasks;
    private final long timeoutNanos;
    private final Map<Long, CompletableFuture<Reply>> underWay = new HashMap<>();
    private long calls;
    private boolean closed;

    public InProcessTransport(URI url, Duration timeout) {
        InProcessNode found = LISTENING.get(url);
        if (found == null) {
            throw ErrorCode.UNAVAILABLE.exception("expected a catalog in this JVM at %s; found none", url);
        }
        this.url = url;
        this.node = found;
        this.tasks = found.newTasks();
        this.timeoutNanos = timeout.toNanos();
    }

    /** Gives the node a URL of its own. */
    public static URI listen(InProcessNode node) {
        URI url = URI.create(SCHEME + "://catalog-" + UUID.randomUUID());
        LISTENING.put(url, node);
        return url;
    }

    /** The clients that have connected keep their node. */
    public static void stopListening(URI url) {
        LISTENING.remove(url);
    }

    public Tasks tasks() {
        return tasks;
    }

    @Override
    public CompletableFuture<Reply> call(Call call, long startedAtNanos) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        tasks.execute(reply, () -> {
            if (closed) {
                reply.completeExceptionally(Loop.closed());
                return;
            }
            long number = ++calls;
            underWay.put(number, reply);
            var unused = send(call)
                    .whenComplete((answer, failure) -> tasks.execute(reply, () -> {
                        underWay.remove(number);
                        if (failure == null) {
                            reply.complete(answer);
                        } else {
                            reply.completeExceptionally(failure);
                        }
                    }));
        });
        return reply;
    }

    private CompletableFuture<Reply> send(Call call) {
        if (call.message() instanceof Call.Http http) {
            return node.http(
                            http.method().name(),
                            http.uri().get(),
                            http.body() == null ? new byte[0] : http.body().getBytes())
                    .thenApply(reply -> passBody(reply, http.sink()));
        }
        byte[] body = ((Call.Streamed) call.message()).body();
        return call.isWrite() ? node.submit(body) : node.cut(body);
    }

    private static Reply passBody(Reply reply, @Nullable Consumer<byte[]> sink) {
        if (sink == null || reply.status() != 200) {
            return reply;
        }
        sink.accept(reply.body());
        return new Reply(reply.status(), reply.hints(), new byte[0], reply.catalog());
    }

    @Override
    public CompletableFuture<CatalogTag> catalogTag() {
        return completedFuture(node.tag());
    }

    @Override
    public long restoredAt() {
        return node.tag().restoredAt();
    }

    @Override
    public CompletableFuture<List<URI>> knownNodes() {
        return completedFuture(List.of(url));
    }

    @Override
    public boolean hasTimeLeft(long startedAtNanos) {
        return !closed && System.nanoTime() - startedAtNanos < timeoutNanos;
    }

    @Override
    public void close() {
        closed = true;
        List.copyOf(underWay.values()).forEach(reply -> reply.completeExceptionally(Loop.closed()));
    }
}
