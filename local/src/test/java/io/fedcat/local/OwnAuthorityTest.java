package io.fedcat.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.cluster.SecurityConfig;
import io.fedcat.model.codec.Json;
import io.fedcat.server.tls.TlsMaterial;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Map;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which chains a node takes up. It is here, and not beside the server, since it makes certificates. */
class OwnAuthorityTest {
    private static final List<Member> PEERS = List.of(new Member("b", "127.0.0.1", 3, 4));

    @TempDir
    Path dir;

    private Party node;
    private Party ec;
    private Party edwards;

    @BeforeEach
    void makeKeys() throws Exception {
        node = Party.of("a", "EC", "SHA256withECDSA");
        ec = Party.of("ec", "EC", "SHA384withECDSA");
        edwards = Party.of("edwards", "Ed25519", "Ed25519");
    }

    @Test
    void aChainThatPeersWouldRefuseIsRefusedWithItsCause() {
        assertThatThrownBy(() -> load(PEERS, edwards.signs(edwards), edwards.signs(node)))
                .hasMessageContaining("CN=edwards has signed CN=a with Ed25519");
        assertThatThrownBy(() -> load(PEERS, edwards.signs(edwards), ec.signs(node) + edwards.signs(ec)))
                .hasMessageContaining("CN=edwards has signed CN=ec with Ed25519");
        assertThatThrownBy(() -> load(PEERS, ec.signs(ec), edwards.signs(node) + ec.signs(edwards)))
                .hasMessageContaining("CN=edwards has signed CN=a with Ed25519");
    }

    @Test
    void aSignatureThatNoHandshakeChecksDoesNoHarm() throws Exception {
        String intermediate = edwards.signs(ec);
        String chain = ec.signs(node) + intermediate;

        assertThat(load(PEERS, intermediate, chain).expiry()).isInTheFuture();
        assertThat(load(PEERS, edwards.signs(edwards) + ec.signs(ec), chain).expiry())
                .isInTheFuture();
    }

    @Test
    void aNodeWithoutPeersStartsWithAnyChain() throws Exception {
        assertThat(load(List.of(), edwards.signs(edwards), edwards.signs(node)).expiry())
                .isInTheFuture();
    }

    private TlsMaterial load(List<Member> peers, String authority, String chain) throws IOException {
        SecurityConfig security = new SecurityConfig(
                file(chain),
                file(pem("PRIVATE KEY", node.keys.getPrivate().getEncoded())),
                file(authority),
                file(""),
                null,
                0,
                0,
                0,
                List.of());
        Member self = new Member("a", "127.0.0.1", 1, 2);
        byte[] config = Json.write(Map.of("cluster", "test", "member", self, "data_dir", "unused", "peers", peers));
        return TlsMaterial.of(Json.read(config, NodeConfig.class), security).get();
    }

    private String file(String text) throws IOException {
        return Files.writeString(Files.createTempFile(dir, "", ".pem"), text).toString();
    }

    private static String pem(String kind, byte[] content) {
        return "-----BEGIN %s-----\n%s\n-----END %s-----\n"
                .formatted(kind, Base64.getMimeEncoder().encodeToString(content), kind);
    }

    private record Party(String name, KeyPair keys, String signature) {
        static Party of(String name, String key, String signature) throws Exception {
            return new Party(name, KeyPairGenerator.getInstance(key).generateKeyPair(), signature);
        }

        @SuppressWarnings("JavaUtilDate") // The library takes no other.
        String signs(Party subject) throws Exception {
            GeneralName uri = new GeneralName(
                    GeneralName.uniformResourceIdentifier, SecurityConfig.nodeUri("test", subject.name));
            return pem(
                    "CERTIFICATE",
                    new JcaX509v3CertificateBuilder(
                                    new X500Principal("CN=" + name),
                                    BigInteger.ONE,
                                    Date.from(Instant.EPOCH),
                                    Date.from(Instant.now().plusSeconds(86_400)),
                                    new X500Principal("CN=" + subject.name),
                                    subject.keys.getPublic())
                            .addExtension(Extension.basicConstraints, true, new BasicConstraints(true))
                            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(uri))
                            .build(new JcaContentSignerBuilder(signature).build(keys.getPrivate()))
                            .getEncoded());
        }
    }
}
