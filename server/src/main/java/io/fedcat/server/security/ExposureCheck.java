package io.fedcat.server.security;

import io.fedcat.model.cluster.NodeConfig;
import java.io.IOException;
import java.net.InetAddress;

/** Keeps a node without security off the network, unless that is what its operator wants. */
public final class ExposureCheck {
    private ExposureCheck() {}

    public static void check(NodeConfig config) throws IOException {
        if (config.security() == null
                && !config.unsecured()
                && !InetAddress.getByName(config.bindAddress()).isLoopbackAddress()) {
            throw new IOException("Refusing to listen at " + config.bindAddress()
                    + " without security, where anyone who reaches it could drop every table. Add a 'security' section"
                    + " ('fedcat security init' makes one), or, on a network that you trust, set 'unsecured: true'.");
        }
    }
}
