package io.fedcat.engines.flight.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.fedcat.engines.flight.link.Ending;
import io.fedcat.engines.flight.link.Request;
import io.fedcat.engines.flight.listing.Lister;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/** Takes Flight's calls as raw bytes, authenticates them, and stops those that are cancelled or out of time. */
final class Gateway implements AutoCloseable {
    static final String HANDSHAKE = "Handshake";
    static final String DO_ACTION = "DoAction";
    static final String DO_GET = "DoGet";
    static final String DO_PUT = "DoPut";

    private static final String SERVICE = "arrow.flight.protocol.FlightService";
    private static final List<String> METHODS = List.of(
            HANDSHAKE,
            DO_ACTION,
            DO_GET,
            DO_PUT,
            "GetFlightInfo",
            "PollFlightInfo",
            "GetSchema",
            "ListActions",
            "ListFlights");
    private static final long WATCH_EVERY_MS = 50;

    private final Callers callers;
    private final StrangerLimiter strangers;
    private final Admission admission;
    private final Runners runners;
    private final Duration timeout;
    private final Lister lister;
    private final Metrics metrics;
    private final LargeMessages largeMessages = new LargeMessages();
    private final Set<OpenCall> open = ConcurrentHashMap.newKeySet();
    private final ExecutorService relays = Executors.newCachedThreadPool(new DefaultThreadFactory("sql-relay", true));
    private final ScheduledExecutorService watch =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("sql-time-limits", true));

    @SuppressWarnings("FutureReturnValueIgnored") // It repeats until it is shut down.
    Gateway(
            Callers callers,
            StrangerLimiter strangers,
            Admission admission,
            Runners runners,
            Metrics metrics,
            Duration timeout)
            throws IOException {
        this.metrics = metrics;
        this.callers = callers;
        this.strangers = strangers;
        this.admission = admission;
        this.runners = runners;
        this.timeout = timeout;
        this.lister = new Lister(timeout, relays);
        watch.scheduleWithFixedDelay(this::review, WATCH_EVERY_MS, WATCH_EVERY_MS, MILLISECONDS);
    }

    ServerServiceDefinition service() {
        ServerServiceDefinition.Builder service = ServerServiceDefinition.builder(SERVICE);
        METHODS.forEach(name -> service.addMethod(
                MethodDescriptor.newBuilder(RawMessages.AS_BYTES, RawMessages.AS_BYTES)
                        .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                        .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE, name))
                        .build(),
                this::startCall));
        return service.build();
    }

    Metrics metrics() {
        return metrics;
    }

    Duration timeout() {
        return timeout;
    }

    Relay relayTo(Reply reply, TimeLimit timeLimit, Callers.Authenticated caller, Admission.Share share) {
        return new Relay(runners, largeMessages, lister, metrics, reply, timeLimit, caller, share);
    }

    void execute(Runnable relay) {
        relays.execute(relay);
    }

    /** Returns whether such a query was running here, under this credential. */
    boolean cancel(String credential, ByteString ticket) {
        List<OpenCall> found =
                open.stream().filter(call -> call.isRunning(credential, ticket)).toList();
        found.forEach(call -> call.stop(OpenCall.CANCELLED));
        return !found.isEmpty();
    }

    void forget(OpenCall call) {
        open.remove(call);
    }

    @Override
    public void close() {
        open.forEach(call -> call.stop(new Ending(Status.Code.UNAVAILABLE, "the server is stopping")));
        watch.shutdownNow();
        relays.shutdown();
    }

    /** A failure must not end the schedule, on which every limit rests. */
    private void review() {
        try {
            open.forEach(OpenCall::review);
            runners.tend();
        } catch (RuntimeException e) {
            LoggerFactory.getLogger(Gateway.class).error("Could not review the calls and the runners", e);
        }
    }

    private ServerCall.Listener<byte[]> startCall(ServerCall<byte[], byte[]> call, Metadata headers) {
        Optional<String> preparer = Passes.of(call).lastPrincipal();
        if (preparer.isEmpty() || headers.containsKey(Callers.AUTHORIZATION)) {
            Optional<OpenCall> started = open(call, headers, () -> callers.authenticate(headers));
            started.ifPresent(OpenCall::start);
            return started.isPresent() ? started.get() : new ServerCall.Listener<>() {};
        }
        try {
            // A share apart from the principal's own, since behind a proxy the call may be a stranger's.
            return new CallWithAPass(
                    call,
                    admission.open("\0" + preparer.get()),
                    credential -> open(call, headers, () -> callers.authenticate(credential)));
        } catch (RuntimeException e) {
            refuse(call, e);
            return new ServerCall.Listener<>() {};
        }
    }

    private Optional<OpenCall> open(
            ServerCall<byte[], byte[]> call, Metadata headers, Supplier<Callers.Authenticated> whoIsIt) {
        Map<String, String> passed = passedOn(headers);
        Callers.Authenticated caller;
        Admission.Share share;
        try {
            caller = whoIsIt.get();
        } catch (RuntimeException e) {
            metrics.noteRefusal();
            refuse(call, e);
            return Optional.empty();
        }
        try {
            strangers.recognise(call);
            if (!caller.credential().isEmpty()
                    && List.of(DO_ACTION, DO_PUT)
                            .contains(call.getMethodDescriptor().getBareMethodName())) {
                passed.put(Request.PASS, Passes.of(call).issue(caller));
            }
            share = admission.open(caller.principal());
        } catch (RuntimeException e) {
            caller.close();
            metrics.noteRefusal();
            refuse(call, e);
            return Optional.empty();
        }
        OpenCall started = new OpenCall(this, call, caller, passed, share);
        open.add(started);
        return Optional.of(started);
    }

    static void refuse(ServerCall<?, ?> call, RuntimeException why) {
        Ending refusal = Ending.of(why);
        call.close(refusal.status(), refusal.trailers(false));
    }

    private static Map<String, String> passedOn(Metadata headers) {
        Map<String, String> passed = new HashMap<>();
        for (String name : Request.PASSED_HEADERS) {
            Optional.ofNullable(headers.get(Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER)))
                    // The link carries a text of up to 64 KiB, and any other character would take three bytes.
                    .ifPresent(value -> passed.put(name, value.replaceAll("[^ -~]", "?")));
        }
        return passed;
    }
}
