package io.fedcat.client.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.request.RequestKind;
import io.fedcat.model.request.Submission;
import io.fedcat.model.stream.StreamRequest;
import io.fedcat.model.stream.Wanted;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import java.net.URI;
import java.time.Duration;
import java.util.Collection;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One request. It must be safe to send more than once, and to several nodes at a time.
 *
 * @param extraMs how much longer than usual a healthy node may take over it
 * @param node the only node to ask, just once, if there is one
 */
public record Call(
        Message message,
        boolean isWrite,
        long extraMs,
        @Nullable URI node) {
    /** Cuts and writes go on the call stream. The rest is rare enough for plain HTTP. */
    public sealed interface Message {}

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Streamed(StreamRequest.Kind kind, byte[] body, boolean urgent) implements Message {}

    /**
     * @param uri asked anew for each node that is tried
     * @param sink takes the parts of a successful reply's body, which the reply then lacks
     */
    record Http(
            HttpMethod method,
            Supplier<String> uri,
            boolean walksHistory,
            @Nullable Buffer body,
            @Nullable Consumer<byte[]> sink)
            implements Message {
        Http(HttpMethod method, Supplier<String> uri, boolean walksHistory, @Nullable Buffer body) {
            this(method, uri, walksHistory, body, null);
        }

        Http(HttpMethod method, Supplier<String> uri) {
            this(method, uri, false, null);
        }
    }

    /** A node answers within this time, even without a majority. */
    static final long ANSWER_MS = 2000;

    /** So a longer silence means that the connection is dead. */
    static final long SILENCE_MS = ANSWER_MS + 1000;

    /** A client cannot see its request arrive, so it allows for an uplink of half a megabit a second. */
    private static final int SENT_BYTES_PER_MS = 64;

    /** Otherwise a walk that takes longer than the usual silence would be given up and begun again, for ever. */
    private static final long WALK_SILENCE_MS = 60_000;

    private static final long LONGEST_DOWNLOAD_MS = Duration.ofDays(1).toMillis();

    public static Call cut(Collection<Wanted> tables) {
        return new Call(new Streamed(StreamRequest.Kind.CUT, Wanted.encode(tables), false), false, 0, null);
    }

    /** @param submission made by {@link Submission#encode} */
    public static Call submit(byte[] submission) {
        RequestKind kind = Submission.readKind(new ByteReader(submission));
        boolean renews = kind == RequestKind.RENEW_CLAIMS || kind == RequestKind.RENEW_PIN;
        return new Call(new Streamed(StreamRequest.Kind.WRITE, submission, renews), true, 0, null);
    }

    public static Call read(Query query) {
        return new Call(new Http(HttpMethod.GET, query::toString), false, 0, null);
    }

    /** A read that takes time in proportion to a table's commits. Other nodes are asked as usual, but a silent node is left to finish, even beyond the timeout for as long as it answers other requests. */
    public static Call readOfThePast(Query query) {
        return new Call(new Http(HttpMethod.GET, query::toString, true, null), false, 0, null);
    }

    /** A read of the past that its node may hold for so long. A node that is asked later is given only the milliseconds that are left. */
    public static Call await(Duration wait, LongFunction<Query> query) {
        long startNanos = System.nanoTime();
        Supplier<String> uri =
                () -> query.apply(Math.max(0, wait.toMillis() - NANOSECONDS.toMillis(System.nanoTime() - startNanos)))
                        .toString();
        return new Call(new Http(HttpMethod.GET, uri, true, null), false, 0, null).taking(wait);
    }

    /** A read of any size, from one node. It may take as long as its bytes keep coming. */
    public static Call download(Query query, URI node, Consumer<byte[]> sink) {
        return new Call(new Http(HttpMethod.GET, query::toString, false, null, sink), false, LONGEST_DOWNLOAD_MS, node);
    }

    public static Call write(HttpMethod method, String path) {
        return new Call(new Http(method, () -> path), true, 0, null);
    }

    /** Tells a node something that changes nothing in the catalog. */
    public static Call post(String path, byte[] json) {
        return new Call(new Http(HttpMethod.POST, () -> path, false, Buffer.buffer(json)), false, 0, null);
    }

    public Call taking(Duration extra) {
        return new Call(message, isWrite, extra.toMillis(), node);
    }

    public Call onlyAt(URI onlyNode) {
        return new Call(message, isWrite, extraMs, onlyNode);
    }

    /** Whether it asks one node about itself or its peers, which needs no catalog. */
    boolean isAboutNode() {
        return node != null && message instanceof Http http && isAboutNode(http.uri.get());
    }

    static boolean isAboutNode(String uri) {
        return uri.equals("/v1/node") || uri.equals("/v1/nodes") || uri.startsWith("/v1/node/");
    }

    boolean isCut() {
        return message instanceof Streamed && !isWrite;
    }

    /** How much longer a node may stay silent because a request of this size may still be on its way. */
    static long sendingMs(int requestBytes) {
        return requestBytes / SENT_BYTES_PER_MS;
    }

    /** How long a node may stay silent before the connection is given up. */
    long silenceMs() {
        if (message instanceof Http http && http.sink != null) {
            return WALK_SILENCE_MS;
        }
        return extraMs + (walksHistory() ? WALK_SILENCE_MS : SILENCE_MS);
    }

    boolean walksHistory() {
        return message instanceof Http http && http.walksHistory;
    }
}
