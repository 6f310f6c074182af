package io.fedcat.harness.torture.wire;

import static java.util.Objects.requireNonNullElse;

import io.fedcat.harness.torture.history.Call;
import io.fedcat.model.Headers;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.request.Submission;
import io.fedcat.model.stream.Frames;
import io.fedcat.model.stream.StreamReply;
import io.fedcat.model.stream.StreamRequest;
import io.fedcat.model.table.CatalogTag;
import io.vertx.core.MultiMap;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.NetSocket;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** A {@link Tap}'s part in one call stream. Frames pass as they are, so the node's end of the stream is tested too. */
final class StreamTap {
    private record Pending(Writes.Letter letter, long sent) {}

    /** Those of saved, refused and forgotten. */
    private static final Set<Integer> OUTCOME_STATUSES = Set.of(200, 409, 410);

    private final NetSocket caller;
    private final NetSocket callee;
    private final Node node;
    private final Http http;
    private final Writes writes;
    private final Map<Long, Pending> pending = new HashMap<>();
    private boolean ended;

    private StreamTap(NetSocket caller, NetSocket callee, Node node, Http http, Writes writes) {
        this.caller = caller;
        this.callee = callee;
        this.node = node;
        this.http = http;
        this.writes = writes;
    }

    /** The node's stream is opened first, since the caller must be told which catalog the node serves. */
    static void relay(HttpServerRequest request, Node node, Http http, Writes writes) {
        http.stream(
                        node,
                        requireNonNullElse(request.getHeader(Headers.CATALOG), CatalogTag.UNKNOWN),
                        request.getHeader(Headers.LEVEL))
                .onFailure(down -> request.connection().close())
                .onSuccess(upgraded -> {
                    NetSocket callee =
                            upgraded.netSocket().exceptionHandler(broken -> {}).pause();
                    if (request.response().closed()) {
                        callee.close();
                        return;
                    }
                    request.response().putHeader(Headers.CATALOG, upgraded.getHeader(Headers.CATALOG));
                    request.toNetSocket()
                            .onFailure(callerDied -> callee.close())
                            .onSuccess(caller -> new StreamTap(caller, callee, node, http, writes).start());
                });
    }

    private void start() {
        listen(callee, new Frames(StreamReply.MAX_BYTES), frame -> passBack(StreamReply.read(frame)));
        listen(caller, new Frames(StreamRequest.MAX_BYTES), frame -> passOn(StreamRequest.read(frame)));
    }

    private void listen(NetSocket socket, Frames frames, Consumer<ByteReader> each) {
        socket.handler(bytes -> frames.feed(bytes.getBytes(), each))
                .exceptionHandler(broken -> end())
                .endHandler(closed -> end())
                .resume();
    }

    private synchronized void passOn(StreamRequest request) {
        if (ended) {
            return;
        }
        if (request.kind() == StreamRequest.Kind.WRITE) {
            Submission write = Submission.decode(request.body());
            Writes.Letter letter = Writes.Letter.of(write.id(), write.request());
            writes.begin(letter);
            pending.put(request.id(), new Pending(letter, http.now()));
        }
        send(callee, request::write);
    }

    private synchronized void passBack(StreamReply reply) {
        Pending write = pending.remove(reply.id());
        if (write != null) {
            MultiMap headers = MultiMap.caseInsensitiveMultiMap();
            if (OUTCOME_STATUSES.contains(reply.status())) {
                headers.set(Headers.CLOCK, Long.toString(reply.hints().clockMs()));
            }
            writes.record(
                    write.letter(), new Http.Reply(call(write, reply.status()), headers, Buffer.buffer(reply.body())));
        }
        if (writes.losesReply()) {
            end();
        } else if (!ended) {
            StreamReply.Hints noAddresses = new StreamReply.Hints(reply.hints().clockMs(), "", "");
            send(caller, new StreamReply(reply.id(), reply.status(), noAddresses, reply.body())::write);
        }
    }

    private synchronized void end() {
        ended = true;
        pending.values().forEach(write -> writes.record(write.letter(), Http.Reply.none(call(write, Call.NO_REPLY))));
        pending.clear();
        caller.close();
        callee.close();
    }

    private Call call(Pending write, int status) {
        return new Call("tap", node.name(), write.sent(), http.now(), status);
    }

    private static void send(NetSocket socket, Consumer<ByteWriter> frame) {
        ByteWriter out = new ByteWriter();
        frame.accept(out);
        socket.write(Buffer.buffer(out.toArray()));
    }
}
