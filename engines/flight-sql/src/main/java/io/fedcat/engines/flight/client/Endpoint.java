package io.fedcat.engines.flight.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.client.Credentials;
import io.fedcat.engines.flight.arrow.ArrowMemory;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.apache.arrow.flight.Action;
import org.apache.arrow.flight.CallHeaders;
import org.apache.arrow.flight.CallOption;
import org.apache.arrow.flight.CallOptions;
import org.apache.arrow.flight.FlightCallHeaders;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightGrpcUtils;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.flight.FlightStatusCode;
import org.apache.arrow.flight.HeaderCallOption;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.grpc.NettyClientBuilder;
import org.apache.arrow.memory.BufferAllocator;

/** The connection to one SQL server. */
record Endpoint(
        URI url, ManagedChannel channel, FlightClient flight, Credentials credentials, boolean showsCredential) {

    static final Executor PROBES = Executors.newCachedThreadPool(new DefaultThreadFactory("sql-probe", true));

    static Endpoint of(URI url, Credentials credentials) throws IOException {
        boolean tls = "grpc+tls".equals(url.getScheme());
        if ((!tls && !"grpc".equals(url.getScheme())) || url.getHost() == null || url.getPort() < 0) {
            throw new IllegalArgumentException(
                    "expected a SQL server as grpc://HOST:PORT or grpc+tls://HOST:PORT; found " + url);
        }
        boolean showsCredential = tls || InetAddress.getByName(url.getHost()).isLoopbackAddress();
        BufferAllocator memory = ArrowMemory.newAllocator();
        NettyClientBuilder builder = new NettyClientBuilder(memory, new Location(url));
        Path authority = credentials.authority();
        if (tls && authority != null) {
            builder.trustedCertificates(new ByteArrayInputStream(Files.readAllBytes(authority)));
        }
        ManagedChannel channel = builder.build().build();
        return new Endpoint(
                url, channel, FlightGrpcUtils.createFlightClient(memory, channel), credentials, showsCredential);
    }

    /** After a failure to connect, gRPC would fail every call for up to two minutes, without trying. */
    FlightClient forACall() {
        if (channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
            channel.enterIdle();
        }
        return flight;
    }

    /** These headers, and the credential. */
    CallOption with(Map<String, String> others) {
        CallHeaders headers = new FlightCallHeaders();
        Optional<String> credential = showsCredential ? credentials.credential().get() : Optional.empty();
        credential.ifPresent(secret -> headers.insert("authorization", "Bearer " + secret));
        others.forEach(headers::insert);
        return new HeaderCallOption(headers);
    }

    /** A server answers this call without a slot, so a busy one is not taken for silent. A refusal is an answer too. */
    boolean isSilentFor(Duration time) {
        try {
            forACall()
                    .doAction(new Action("ClosePreparedStatement"), CallOptions.timeout(time.toMillis(), MILLISECONDS))
                    .forEachRemaining(none -> {});
            return false;
        } catch (FlightRuntimeException e) {
            return e.status().code() == FlightStatusCode.TIMED_OUT || e.status().code() == FlightStatusCode.UNAVAILABLE;
        }
    }

    void close() {
        try {
            flight.close();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
