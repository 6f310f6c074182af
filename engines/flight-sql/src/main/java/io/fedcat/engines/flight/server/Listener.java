package io.fedcat.engines.flight.server;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Where and how the server listens.
 *
 * @param port 0 for any free port
 * @param tls absent for plain gRPC
 * @param unsecured whether it may listen beyond loopback without TLS, or in front of a catalog without security
 */
public record Listener(String host, int port, @Nullable Tls tls, boolean unsecured) {
    /** The paths of two PEM files. */
    public record Tls(Path certificate, Path privateKey) {}
}
