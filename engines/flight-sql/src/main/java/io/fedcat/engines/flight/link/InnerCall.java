package io.fedcat.engines.flight.link;

import static java.util.Objects.requireNonNull;

import io.fedcat.engines.flight.Statuses;
import io.fedcat.engines.flight.arrow.ArrowMemory;
import io.fedcat.engines.flight.server.Listener;
import io.grpc.Context;
import io.grpc.Drainable;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerInterceptors;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;
import org.apache.arrow.flight.FlightGrpcUtils;
import org.apache.arrow.flight.FlightProducer;
import org.apache.arrow.flight.FlightServerMiddleware;
import org.apache.arrow.flight.auth.ServerAuthHandler;
import org.apache.arrow.flight.grpc.ServerInterceptorAdapter;

/** Shows a {@link Request} to Flight as a call of gRPC, and passes Flight's messages on as bytes. */
public final class InnerCall<Q, A> extends ServerCall<Q, A> {
    private static final Context.Key<Supplier<? extends FlightServerMiddleware>> CALLER = Context.key("fedcat-caller");

    /** Takes the reply's messages. */
    public interface Sink {
        void send(byte[] message) throws IOException;
    }

    private final MethodDescriptor<Q, A> method;
    private final Sink sink;
    private final CompletableFuture<Ending> ending = new CompletableFuture<>();

    private InnerCall(MethodDescriptor<Q, A> method, Sink sink) {
        this.method = method;
        this.sink = sink;
    }

    /** @param key under which the producer finds each call's caller */
    public static <C extends FlightServerMiddleware> ServerServiceDefinition serviceOf(
            FlightProducer producer, FlightServerMiddleware.Key<C> key, Class<C> type, ExecutorService threads)
            throws IOException {
        FlightServerMiddleware.Factory<C> callers = (call, headers, context) -> {
            try {
                return type.cast(CALLER.get().get());
            } catch (RuntimeException e) {
                throw Statuses.of(e);
            }
        };
        return ServerInterceptors.intercept(
                FlightGrpcUtils.createFlightService(
                        ArrowMemory.forRequests(Request.MAX_BYTES), producer, ServerAuthHandler.NO_OP, threads),
                new ServerInterceptorAdapter(List.of(new ServerInterceptorAdapter.KeyFactory<>(key, callers))));
    }

    /** Returns once the call has ended. */
    public static Ending serve(
            ServerServiceDefinition service,
            Request request,
            Supplier<? extends FlightServerMiddleware> caller,
            Sink sink) {
        Context context = Context.current().withValue(CALLER, caller);
        Context before = context.attach();
        try {
            return serve(requireNonNull(service.getMethod(request.method())), request, sink);
        } finally {
            context.detach(before);
        }
    }

    private static <Q, A> Ending serve(ServerMethodDefinition<Q, A> definition, Request request, Sink sink) {
        InnerCall<Q, A> call = new InnerCall<>(definition.getMethodDescriptor(), sink);
        Listener<Q> flight = definition.getServerCallHandler().startCall(call, new Metadata());
        try {
            for (byte[] message : request.messages()) {
                if (!call.ending.isDone()) {
                    flight.onMessage(call.method.parseRequest(new ByteArrayInputStream(message)));
                }
            }
            if (!call.ending.isDone()) {
                flight.onHalfClose();
            }
        } catch (RuntimeException | StackOverflowError malformed) {
            // Flight may have left a thread waiting. The server replaces a runner that ends a call in this way.
            call.close(Status.UNKNOWN.withDescription("could not read the request: " + malformed), new Metadata());
        }
        Ending ending = call.ending.join();
        flight.onComplete();
        return ending;
    }

    @Override
    public synchronized void sendMessage(A message) {
        try (InputStream encoded = method.streamResponse(message)) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream(encoded.available());
            if (encoded instanceof Drainable drainable) {
                drainable.drainTo(bytes);
            } else {
                encoded.transferTo(bytes);
            }
            if (!ending.isDone()) {
                sink.send(bytes.toByteArray());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public synchronized void close(Status status, Metadata trailers) {
        ending.complete(Ending.of(status, trailers));
    }

    @Override
    public void request(int messages) {}

    @Override
    public void sendHeaders(Metadata headers) {}

    /** The server stops a call by other means. */
    @Override
    public boolean isCancelled() {
        return false;
    }

    @Override
    public MethodDescriptor<Q, A> getMethodDescriptor() {
        return method;
    }
}
