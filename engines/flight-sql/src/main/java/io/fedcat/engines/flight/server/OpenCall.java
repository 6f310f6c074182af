package io.fedcat.engines.flight.server;

import com.google.protobuf.ByteString;
import io.fedcat.engines.flight.link.Ending;
import io.fedcat.engines.flight.link.Request;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One authenticated call. It gathers the whole request, and then has it relayed. What needs no runner is answered here, so that a
 * caller whose slots are all taken can still log in, close and cancel.
 */
final class OpenCall extends ServerCall.Listener<byte[]> {
    static final Ending CANCELLED = new Ending(Status.Code.CANCELLED, "the query was cancelled");

    /** So that a flood of empty messages counts too. */
    private static final int BYTES_PER_MESSAGE = 64;

    /** How long after its time limit a client may still read the end of its reply. */
    private static final Duration TIME_TO_READ = Duration.ofMinutes(1);

    private final Gateway gateway;
    private final ServerCall<byte[], byte[]> call;
    private final String method;
    private final Callers.Authenticated caller;
    private final Map<String, String> headers;
    private final Admission.Share share;
    private final TimeLimit timeLimit;
    private final Reply reply;
    private final Relay relay;

    /** The call counts as open while gRPC or its relay has it. */
    private final AtomicInteger users = new AtomicInteger(1);

    private final List<byte[]> messages = new ArrayList<>();
    private long bytes;
    private boolean whole;
    private volatile @Nullable ByteString ticket;

    OpenCall(
            Gateway gateway,
            ServerCall<byte[], byte[]> call,
            Callers.Authenticated caller,
            Map<String, String> headers,
            Admission.Share share) {
        this.gateway = gateway;
        this.call = call;
        this.method = String.valueOf(call.getMethodDescriptor().getBareMethodName());
        this.caller = caller;
        this.headers = headers;
        this.share = share;
        this.timeLimit = new TimeLimit(gateway.timeout());
        this.reply = new Reply(call, caller.token(), gateway.metrics());
        this.relay = gateway.relayTo(reply, timeLimit, caller, share);
    }

    void start() {
        if (method.equals(Gateway.HANDSHAKE)) {
            whole = true;
            reply.end(Ending.OK);
        } else {
            call.request(1);
        }
    }

    @Override
    public void onMessage(byte[] message) {
        bytes += message.length + BYTES_PER_MESSAGE;
        if (bytes > Request.MAX_BYTES) {
            stop(new Ending(
                    Status.Code.RESOURCE_EXHAUSTED,
                    "expected a request of at most %s bytes; found more".formatted(Request.MAX_BYTES)));
            return;
        }
        messages.add(message);
        // A client that tries to write waits for its refusal before it ends its request.
        if (method.equals(Gateway.DO_PUT) && (messages.size() > 1 || RawMessages.bindsParameters(message))) {
            call.request(1);
        } else {
            answer();
        }
    }

    @Override
    public void onHalfClose() {
        answer();
    }

    @Override
    public void onReady() {
        reply.wake();
    }

    @Override
    public void onCancel() {
        stop(CANCELLED);
        leave();
    }

    @Override
    public void onComplete() {
        leave();
    }

    void stop(Ending why) {
        relay.stop(why);
    }

    /** Call it many times a second, from one thread. */
    void review() {
        stopIfLate();
        relay.review();
    }

    /** The time that a call may need to stop is part of its limit, but at most a twentieth of that. */
    private void stopIfLate() {
        Duration toStop = Collections.min(
                List.of(Attempt.TIME_TO_STOP_IN_COMPANY, gateway.timeout().dividedBy(20)));
        if (timeLimit.isOverBy(toStop.negated())) {
            relay.stop(new Ending(
                    Status.Code.DEADLINE_EXCEEDED,
                    "the query took longer than the server's limit of %s s"
                            .formatted(gateway.timeout().toSeconds())));
        }
        if (timeLimit.isOverBy(TIME_TO_READ)) {
            reply.reset();
        }
    }

    boolean isRunning(String askersCredential, ByteString askedTicket) {
        return caller.credential().equals(askersCredential) && askedTicket.equals(ticket) && !reply.hasEnded();
    }

    private void answer() {
        if (whole || reply.hasEnded()) {
            return;
        }
        whole = true;
        if (messages.isEmpty()) {
            reply.end(new Ending(Status.Code.INVALID_ARGUMENT, "expected a request; found none"));
            return;
        }
        byte[] first = messages.get(0);
        switch (method.equals(Gateway.DO_ACTION) ? RawMessages.typeOf(first) : "") {
            case RawMessages.CLOSE -> reply.end(Ending.OK);
            case RawMessages.CANCEL, RawMessages.OLDER_CANCEL -> {
                reply.send(RawMessages.answerTo(
                        first, gateway.cancel(caller.credential(), RawMessages.ticketToCancel(first))));
                reply.end(Ending.OK);
            }
            default -> {
                ticket = method.equals(Gateway.DO_GET) ? RawMessages.ticketIn(first) : null;
                relay(new Request(call.getMethodDescriptor().getFullMethodName(), headers, List.copyOf(messages)));
            }
        }
    }

    /** On another thread, since gRPC tells of cancellation and back-pressure on this one. */
    private void relay(Request request) {
        users.incrementAndGet();
        gateway.execute(() -> {
            try {
                relay.run(request);
            } finally {
                leave();
            }
        });
    }

    private void leave() {
        if (users.decrementAndGet() == 0) {
            gateway.forget(this);
            share.close();
            caller.close();
        }
    }
}
