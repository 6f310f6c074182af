package io.fedcat.model.cluster;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.Omittable;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@code security} section of a node's configuration. The files are PEM, and are read again when they change.
 *
 * @param certificate this node's, followed by any intermediates. It must carry {@link #nodeUri}.
 * @param privateKey in PKCS #8
 * @param authority the certificates that may sign a node's
 * @param operatorKeys a file with the SHA-256 of each of the operator's secrets, one on a line
 * @param connections how many clients' connections the node takes; 50,000 if 0
 * @param connectionsPerPrincipal how many of them one principal may have; half if 0
 * @param writesPerS how many writes a second it takes from one principal; 50,000 if 0
 * @param replicas the read replicas that a voter may name to clients, which then show them their credentials. A certificate
 *     alone is not enough for that. See journal/bugs/security/a-replicas-certificate-was-sent-the-operators-key.md.
 */
public record SecurityConfig(
        String certificate,
        String privateKey,
        String authority,
        String operatorKeys,
        @Omittable @Nullable Oidc oidc,
        @Omittable int connections,
        @Omittable int connectionsPerPrincipal,
        @Omittable int writesPerS,
        @Omittable List<Member> replicas) {

    /**
     * The provider whose JWTs are accepted.
     *
     * @param issuer exactly as its JWTs name it
     * @param audience what a JWT must be meant for
     * @param userClaim {@code sub} if absent
     * @param groupsClaim {@code groups} if absent
     */
    public record Oidc(
            URI issuer,
            String audience,
            @Omittable @Nullable String userClaim,
            @Omittable @Nullable String groupsClaim) {
        public Oidc {
            Limits.text("an audience", audience);
        }
    }

    public SecurityConfig {
        connections = Limits.notNegative("connections", connections) == 0 ? 50_000 : connections;
        connectionsPerPrincipal = Limits.notNegative("connections_per_principal", connectionsPerPrincipal) == 0
                ? (connections + 1) / 2
                : connectionsPerPrincipal;
        writesPerS = Limits.notNegative("writes_per_s", writesPerS) == 0 ? 50_000 : writesPerS;
        replicas = List.copyOf(replicas);
    }

    /** The subject alternative name by which a certificate says that its owner is this node of this cluster. */
    public static String nodeUri(String cluster, String node) {
        return "fedcat://" + cluster + "/" + node;
    }

    public SecurityConfig withLimits(int all, int perPrincipal, int writes) {
        return new SecurityConfig(
                certificate, privateKey, authority, operatorKeys, oidc, all, perPrincipal, writes, replicas);
    }

    public SecurityConfig withReplicas(List<Member> trusted) {
        return new SecurityConfig(
                certificate,
                privateKey,
                authority,
                operatorKeys,
                oidc,
                connections,
                connectionsPerPrincipal,
                writesPerS,
                trusted);
    }

    public SecurityConfig withFilesOf(SecurityConfig other) {
        return new SecurityConfig(
                other.certificate,
                other.privateKey,
                other.authority,
                other.operatorKeys,
                oidc,
                connections,
                connectionsPerPrincipal,
                writesPerS,
                replicas);
    }
}
