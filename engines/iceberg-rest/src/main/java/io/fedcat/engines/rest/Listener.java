package io.fedcat.engines.rest;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Where and how the front listens.
 *
 * @param port 0 for any free port
 * @param tls absent for plain HTTP
 * @param unsecured whether it may listen beyond loopback without TLS, or in front of a catalog without security
 */
public record Listener(String host, int port, @Nullable Tls tls, boolean unsecured) {
    /** The paths of two PEM files. */
    public record Tls(Path certificate, Path privateKey) {}
}
