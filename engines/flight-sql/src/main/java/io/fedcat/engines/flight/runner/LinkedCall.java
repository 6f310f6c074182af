package io.fedcat.engines.flight.runner;

import io.fedcat.engines.flight.link.Ending;
import io.fedcat.engines.flight.link.Link;
import io.fedcat.engines.flight.link.Request;
import io.grpc.Drainable;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;

/** Shows a request that came over the {@link Link} to Flight as a call of gRPC, and sends Flight's messages back. */
final class LinkedCall<Q, A> extends ServerCall<Q, A> {
    private final MethodDescriptor<Q, A> method;
    private final Link link;
    private final CompletableFuture<Ending> ending = new CompletableFuture<>();

    private LinkedCall(MethodDescriptor<Q, A> method, Link link) {
        this.method = method;
        this.link = link;
    }

    /** Returns once the call has ended, and its ending has been sent. */
    static <Q, A> void serve(ServerMethodDefinition<Q, A> definition, Request request, Link link) throws IOException {
        LinkedCall<Q, A> call = new LinkedCall<>(definition.getMethodDescriptor(), link);
        Metadata headers = new Metadata();
        request.headers()
                .forEach((name, value) -> headers.put(Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER), value));
        Listener<Q> flight = definition.getServerCallHandler().startCall(call, headers);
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
        link.write(call.ending.join());
        flight.onComplete();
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
                link.write(bytes.toByteArray());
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

    /** The server stops a call through its {@link CallControl}. */
    @Override
    public boolean isCancelled() {
        return false;
    }

    @Override
    public MethodDescriptor<Q, A> getMethodDescriptor() {
        return method;
    }
}
