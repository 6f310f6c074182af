package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The bucket {@code s3://lake}, in memory. It speaks as much of S3's protocol as a file store needs, and fails the requests that it is told to. */
final class FaultyBucket implements AutoCloseable {
    private static final Pattern PREFIX = Pattern.compile("prefix=([^&]*)");
    private static final Pattern RANGE = Pattern.compile("bytes=(\\d+)-(\\d*)");

    enum Fault {
        /** One request is answered with 500. */
        ERROR,
        /** Every request from then on is answered with 403, as when keys have been revoked. */
        REFUSAL,
        /** One request takes effect, and its reply ends halfway. */
        CUT
    }

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Stored(byte[] bytes, Instant at) {}

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Reply(int status, byte[] body) {
        static Reply error(int status, String code) {
            return new Reply(
                    status,
                    "<Error><Code>%1$s</Code><Message>%1$s</Message></Error>"
                            .formatted(code)
                            .getBytes(UTF_8));
        }
    }

    private record Plan(Fault fault, int request, AtomicInteger seen) {}

    private final NavigableMap<String, Stored> objects = new ConcurrentSkipListMap<>();
    private final Map<String, Plan> plans = new ConcurrentHashMap<>();
    private final Set<String> down = ConcurrentHashMap.newKeySet();
    private final BlockingQueue<String> requests = new LinkedBlockingQueue<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final HttpServer server;

    FaultyBucket() throws IOException {
        // Otherwise each reply with a body waits 40 ms for an acknowledgement.
        System.setProperty("sun.net.httpserver.nodelay", "true");
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(threads);
        server.createContext("/lake", this::serve);
        server.start();
    }

    /** A stores file. The client repeats no request, or it would hide a single fault. */
    String settings() {
        return """
                {"s3://lake": {"s3.endpoint": "http://127.0.0.1:%s", "s3.path-style-access": "true", "client.region": "us-east-1",
                  "s3.access-key-id": "any", "s3.secret-access-key": "any", "s3.retry.num-retries": "0"}}
                """.formatted(server.getAddress().getPort());
    }

    /** Counts the requests for one top-level directory from now on, and fails the one with this number. */
    void fail(String directory, int request, Fault fault) {
        down.remove(directory);
        plans.put(directory, new Plan(fault, request, new AtomicInteger()));
    }

    /** Answers every request for one top-level directory with 500, until it is told to {@link #fail} otherwise. */
    void goDown(String directory) {
        down.add(directory);
    }

    /** The methods of the requests since the last call. That of a listing is LIST. */
    List<String> takeRequests() {
        List<String> taken = new ArrayList<>();
        requests.drainTo(taken);
        return taken;
    }

    void deleteAll(String prefix, String part) {
        objects.keySet().removeIf(key -> key.startsWith(prefix) && key.contains(part));
    }

    /** Returns whether a request has failed. */
    boolean heal(String directory) {
        Plan plan = plans.remove(directory);
        return plan != null && plan.seen.get() >= plan.request;
    }

    /** Takes away an object whose key has this start and this part, and returns what puts it back. */
    Runnable hideFirst(String prefix, String part) {
        String key = objects.keySet().stream()
                .filter(each -> each.startsWith(prefix) && each.contains(part))
                .findFirst()
                .orElseThrow();
        Stored hidden = objects.remove(key);
        return () -> objects.put(key, hidden);
    }

    void put(String key, byte[] bytes) {
        objects.put(key, new Stored(bytes, Instant.now()));
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }

    private void serve(HttpExchange exchange) throws IOException {
        byte[] sent = exchange.getRequestBody().readAllBytes();
        String key = exchange.getRequestURI().getPath().replaceFirst("/lake/?", "");
        String subject = PREFIX.matcher(String.valueOf(exchange.getRequestURI().getRawQuery()))
                .results()
                .map(prefix -> URLDecoder.decode(prefix.group(1), UTF_8))
                .findAny()
                .orElse(key);
        requests.add(key.isEmpty() ? "LIST" : exchange.getRequestMethod());
        Plan plan = plans.get(subject.replaceFirst("/.*", ""));
        int late = plan == null ? -1 : plan.seen.incrementAndGet() - plan.request;
        if (plan != null && plan.fault == Fault.REFUSAL && late >= 0) {
            send(exchange, Reply.error(403, "AccessDenied"), false);
        } else if (down.contains(subject.replaceFirst("/.*", ""))
                || (plan != null && plan.fault == Fault.ERROR && late == 0)) {
            send(exchange, Reply.error(500, "InternalError"), false);
        } else {
            send(exchange, key.isEmpty() ? list(subject) : answer(exchange, key, sent), late == 0);
        }
    }

    private Reply answer(HttpExchange exchange, String key, byte[] sent) {
        if (exchange.getRequestMethod().equals("PUT")) {
            put(
                    key,
                    exchange.getRequestHeaders().containsKey("x-amz-decoded-content-length") ? joinChunks(sent) : sent);
            return new Reply(200, new byte[0]);
        }
        if (exchange.getRequestMethod().equals("DELETE")) {
            objects.remove(key);
            return new Reply(204, new byte[0]);
        }
        Stored stored = objects.get(key);
        if (stored == null) {
            return Reply.error(404, "NoSuchKey");
        }
        return RANGE.matcher(String.valueOf(exchange.getRequestHeaders().getFirst("Range")))
                .results()
                .map(range -> partOf(stored.bytes, range))
                .findAny()
                .orElse(new Reply(200, stored.bytes));
    }

    private static Reply partOf(byte[] bytes, MatchResult range) {
        int from = Integer.parseInt(range.group(1));
        int to = range.group(2).isEmpty() ? bytes.length : Math.min(bytes.length, Integer.parseInt(range.group(2)) + 1);
        return from >= bytes.length
                ? Reply.error(416, "InvalidRange")
                : new Reply(206, Arrays.copyOfRange(bytes, from, to));
    }

    private Reply list(String prefix) {
        return new Reply(
                200,
                objects.subMap(prefix, prefix + Character.MAX_VALUE).entrySet().stream()
                        .map(each -> "<Contents><Key>%s</Key><LastModified>%s</LastModified><Size>%s</Size></Contents>"
                                .formatted(each.getKey(), each.getValue().at, each.getValue().bytes.length))
                        .collect(Collectors.joining(
                                "", "<ListBucketResult><IsTruncated>false</IsTruncated>", "</ListBucketResult>"))
                        .getBytes(UTF_8));
    }

    /** Each chunk of an upload follows a line that begins with its length. */
    private static byte[] joinChunks(byte[] sent) {
        String text = new String(sent, ISO_8859_1);
        ByteArrayOutputStream joined = new ByteArrayOutputStream();
        for (int at = 0; ; ) {
            int start = text.indexOf("\r\n", at) + 2;
            int length = Integer.parseInt(text.substring(at, start - 2).replaceFirst(";.*", ""), 16);
            if (length == 0) {
                return joined.toByteArray();
            }
            joined.write(sent, start, length);
            at = start + length + 2;
        }
    }

    private static void send(HttpExchange exchange, Reply reply, boolean isCut) throws IOException {
        boolean isHead = exchange.getRequestMethod().equals("HEAD");
        boolean hasBody = !isHead && reply.body.length > 0;
        if (isHead) {
            exchange.getResponseHeaders().set("Content-Length", String.valueOf(reply.body.length));
        }
        if (hasBody || !isCut) {
            exchange.sendResponseHeaders(reply.status, hasBody ? reply.body.length : -1);
        }
        if (hasBody) {
            exchange.getResponseBody().write(reply.body, 0, isCut ? reply.body.length / 2 : reply.body.length);
            exchange.getResponseBody().flush();
        }
        if (isCut) {
            throw new IOException("the server closes the connection of a handler that fails");
        }
        exchange.close();
    }
}
