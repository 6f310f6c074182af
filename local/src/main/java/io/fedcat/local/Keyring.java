package io.fedcat.local;

import io.fedcat.client.Credentials;
import io.fedcat.local.security.Authority;
import io.fedcat.model.access.Secret;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.SecurityConfig;
import io.fedcat.server.tls.Pem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A directory of a cluster's secrets. A node needs only the four files that its {@link SecurityConfig} names. */
public record Keyring(Path dir) {
    public static final Duration USUAL_LIFETIME = Duration.ofDays(365);

    public Keyring {
        dir = dir.toAbsolutePath().normalize();
    }

    /** Makes an authority and the operator's key. It never replaces any. */
    public static Keyring create(Path dir) {
        Keyring keyring = new Keyring(dir);
        if (Stream.of(keyring.authority(), keyring.authorityKey(), keyring.operatorSecret())
                .anyMatch(Files::exists)) {
            throw new LocalClusterException(
                    dir + " holds a cluster's secrets already. 'security certify' adds or renews a node's");
        }
        try {
            Files.createDirectories(dir);
            Authority authority = Authority.create();
            write(keyring.authorityKey(), authority.key());
            write(keyring.authority(), authority.certificate());
            Secret secret = Secret.random();
            write(keyring.operatorSecret(), secret.text() + "\n", "rw-------");
            write(keyring.operatorKeys(), secret.sha256() + "\n", "rw-r--r--");
            return keyring;
        } catch (IOException | GeneralSecurityException e) {
            throw new LocalClusterException("Could not write secrets to " + dir, e);
        }
    }

    /** The authority's certificate, which is no secret: every node and client needs it. */
    public Path authority() {
        return dir.resolve("ca.pem");
    }

    public Path operatorSecret() {
        return dir.resolve("operator.secret");
    }

    public Path operatorKeys() {
        return dir.resolve("operators.sha256");
    }

    /** Those of a client that acts as the operator. */
    public Credentials credentials() {
        return Credentials.from(environment());
    }

    /** The same, for another process. */
    public Map<String, String> environment() {
        return new TreeMap<>(Map.of(
                Credentials.AUTHORITY_FILE,
                authority().toString(),
                Credentials.CREDENTIAL_FILE,
                operatorSecret().toString()));
    }

    public SecurityConfig certify(String cluster, Member node) {
        return certify(cluster, node, List.of(), USUAL_LIFETIME);
    }

    /**
     * Gives a node a new key and certificate, in place of any that it had.
     *
     * @param otherHosts by which clients reach it, such as a load balancer's
     */
    public SecurityConfig certify(String cluster, Member node, List<String> otherHosts, Duration lifetime) {
        Path certificate = dir.resolve("node-" + node.name() + ".pem");
        Path key = dir.resolve("node-" + node.name() + ".key");
        try {
            X509Certificate signer =
                    Pem.certificates(Files.readString(authority())).get(0);
            List<String> hosts =
                    Stream.concat(Stream.of(node.host()), otherHosts.stream()).toList();
            Authority.Issued issued = new Authority(signer, Pem.keyOf(signer, Files.readString(authorityKey())))
                    .issue(cluster, node.name(), hosts, lifetime);
            write(key, issued.key());
            write(certificate, issued.certificate());
        } catch (IOException | GeneralSecurityException e) {
            throw new LocalClusterException("Could not certify " + node.name() + " with the authority in " + dir, e);
        }
        return new SecurityConfig(
                certificate.toString(),
                key.toString(),
                authority().toString(),
                operatorKeys().toString(),
                null,
                0,
                0,
                0,
                List.of());
    }

    private Path authorityKey() {
        return dir.resolve("ca.key");
    }

    private static void write(Path file, PrivateKey key) throws IOException {
        write(file, pem("PRIVATE KEY", key.getEncoded()), "rw-------");
    }

    private static void write(Path file, X509Certificate certificate) throws IOException, GeneralSecurityException {
        write(file, pem("CERTIFICATE", certificate.getEncoded()), "rw-r--r--");
    }

    /** A temporary file is its owner's alone from the start, and a running node never reads half of one. */
    private static void write(Path file, String text, String permissions) throws IOException {
        Path draft = Files.createTempFile(file.getParent(), "draft", "");
        Files.writeString(draft, text, StandardOpenOption.SYNC);
        Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString(permissions));
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private static String pem(String label, byte[] der) {
        String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
        return "-----BEGIN %s-----\n%s\n-----END %1$s-----\n".formatted(label, body);
    }
}
