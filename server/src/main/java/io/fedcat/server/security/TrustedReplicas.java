package io.fedcat.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.cluster.SecurityConfig;
import io.fedcat.server.runtime.ConfigFile;
import io.fedcat.server.tls.ReloadingValue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;

/**
 * The read replicas to which a voter may send clients, and so their credentials. Each is named with its address, so that a
 * stolen certificate is of no use anywhere else. The file is followed, so a replica joins or leaves without a restart.
 */
public final class TrustedReplicas {
    private TrustedReplicas() {}

    public static Predicate<Member> of(NodeConfig config, Path configFile) throws IOException {
        if (config.security() == null) {
            return any -> true;
        }
        ReloadingValue<List<Member>> named = ReloadingValue.from(List.of(configFile.toString()), contents -> {
            SecurityConfig security =
                    ConfigFile.parse(contents.get(0).getBytes(UTF_8)).security();
            return security == null ? List.of() : security.replicas();
        });
        return replica -> named.get().contains(replica);
    }
}
