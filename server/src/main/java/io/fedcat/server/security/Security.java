package io.fedcat.server.security;

import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.cluster.SecurityConfig;
import io.fedcat.server.tls.ReloadingValue;
import io.fedcat.server.tls.TlsMaterial;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** What the event loops of a node with security share. */
public record Security(ReloadingValue<TlsMaterial> material, Authenticator authenticator, Quotas quotas) {
    /** Absent if the node has none. */
    public static @Nullable Security of(NodeConfig config) throws IOException {
        SecurityConfig section = config.security();
        return section == null
                ? null
                : new Security(TlsMaterial.of(config, section), new Authenticator(section), new Quotas(section));
    }
}
