package io.fedcat.harness.torture.wire;

import static java.util.Objects.requireNonNull;

import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Event.CutRead;
import io.fedcat.harness.torture.history.Event.FailedRead;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Recorder;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.Problem;
import io.fedcat.model.stream.Frames;
import io.fedcat.model.stream.StreamReply;
import io.fedcat.model.stream.StreamRequest;
import io.fedcat.model.table.CatalogTag;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.NetSocket;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Cuts of no tables, on a call stream to one node. They cost so little that thousands a second fit beside the other load,
 * and no client library stands between the node's versions and the history.
 */
public final class CutStream {
    private static final byte[] NO_TABLES = {0};
    private static final String WHAT = "a cut of no tables";

    /** Enough to go on asking a node all through a freeze of some seconds, if slowly. */
    private static final int MAX_OPEN = 4000;

    private static final int FEW_OPEN = 200;
    private static final long SLOW_PAUSE_MICROS = 2_000;
    private static final long REDIAL_MICROS = 50_000;

    private final Node node;
    private final Http http;
    private final Recorder recorder;
    private final LongConsumer onVersion;
    private final Map<Long, Long> sentAt = new HashMap<>();
    private @Nullable NetSocket socket;
    private long nextId;
    private long notBefore;

    CutStream(Node node, Http http, Recorder recorder, LongConsumer onVersion) {
        this.node = node;
        this.http = http;
        this.recorder = recorder;
        this.onVersion = onVersion;
    }

    /** Asks for a cut and does not wait for it. Nothing is asked of a node that is down, and little of a silent one. */
    public synchronized void ask() {
        long now = recorder.now();
        if (now < notBefore || sentAt.size() >= MAX_OPEN) {
            return;
        }
        if (socket == null) {
            notBefore = Long.MAX_VALUE;
            http.stream(node, CatalogTag.UNKNOWN, null)
                    .onSuccess(upgraded -> listen(upgraded.netSocket()))
                    .onFailure(down -> redialLater());
            return;
        }
        if (sentAt.size() >= FEW_OPEN) {
            notBefore = now + SLOW_PAUSE_MICROS;
        }
        ByteWriter frame = new ByteWriter();
        new StreamRequest(nextId, StreamRequest.Kind.CUT, false, NO_TABLES).write(frame);
        sentAt.put(nextId++, now);
        NetSocket open = socket;
        // Not under this lock, which the socket's own thread needs for the replies.
        http.vertx().runOnContext(onLoop -> open.write(Buffer.buffer(frame.toArray())));
    }

    private void listen(NetSocket opened) {
        Frames frames = new Frames(StreamReply.MAX_BYTES);
        opened.handler(bytes -> frames.feed(bytes.getBytes(), frame -> receive(StreamReply.read(frame))))
                .exceptionHandler(broken -> opened.close())
                .closeHandler(closed -> redialLater());
        synchronized (this) {
            socket = opened;
            notBefore = 0;
        }
    }

    private void receive(StreamReply reply) {
        Call call = end(reply.id(), reply.status());
        if (call == null) {
            recorder.recordUnmet(Promise.TRUE_ERRORS, "one reply from " + node.name() + " to each frame; found more");
        } else if (reply.status() == Call.OK) {
            ByteReader body = new ByteReader(reply.body());
            long version = body.number();
            recorder.record(new CutRead(call, null, version, body.number(), List.of()));
            onVersion.accept(version);
        } else {
            recorder.record(new FailedRead(
                    call, WHAT, Json.readReply(reply.body(), Problem.class).code()));
        }
    }

    private synchronized void redialLater() {
        List.copyOf(sentAt.keySet())
                .forEach(id -> recorder.record(new FailedRead(requireNonNull(end(id, Call.NO_REPLY)), WHAT, null)));
        socket = null;
        notBefore = recorder.now() + REDIAL_MICROS;
    }

    private synchronized @Nullable Call end(long id, int status) {
        Long sent = sentAt.remove(id);
        return sent == null ? null : new Call("hopper", node.name(), sent, recorder.now(), status);
    }
}
