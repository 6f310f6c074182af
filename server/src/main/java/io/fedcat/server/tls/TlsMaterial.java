package io.fedcat.server.tls;

import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.cluster.SecurityConfig;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.CatalogException;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.X509KeyManager;
import javax.net.ssl.X509TrustManager;

/** What a node's TLS is made of at one moment. */
public record TlsMaterial(KeyManagerFactory own, X509TrustManager authority, Instant expiry) {
    private static final int URI_NAME = 6;

    /** Files with which this node's peers would turn it away are not taken up. */
    public static ReloadingValue<TlsMaterial> of(NodeConfig config, SecurityConfig security) throws IOException {
        String self = SecurityConfig.nodeUri(config.cluster(), config.member().name());
        // A node that has no peers may start with any chain and renew it, since clients of other libraries take it.
        AtomicBoolean anyChain = new AtomicBoolean(config.peers().isEmpty());
        return ReloadingValue.from(
                List.of(security.certificate(), security.privateKey(), security.authority()), pems -> {
                    X509Certificate[] chain = Pem.certificates(pems.get(0)).toArray(X509Certificate[]::new);
                    TlsMaterial material = new TlsMaterial(
                            Pem.keysOf(chain, pems.get(1)),
                            Pem.trustIn(pems.get(2)),
                            chain[0].getNotAfter().toInstant());
                    material.requireNode(chain, self);
                    Optional<X509Certificate> obstacle = ChainSignatures.firstRefused(chain, material.authority);
                    if (obstacle.isEmpty()) {
                        anyChain.set(false);
                    } else if (!anyChain.get()) {
                        throw ChainSignatures.refusalOf(obstacle.get());
                    }
                    return material;
                });
    }

    /** This node's certificates, and its signature of the text. */
    public byte[] seal(byte[] text) throws GeneralSecurityException {
        X509KeyManager keys = (X509KeyManager) own.getKeyManagers()[0];
        X509Certificate[] chain = keys.getCertificateChain(Pem.ALIAS);
        Signature signature = Pem.signatureOf(chain[0]);
        signature.initSign(keys.getPrivateKey(Pem.ALIAS));
        signature.update(text);
        ByteWriter certificates = new ByteWriter();
        for (X509Certificate each : chain) {
            certificates.raw(each.getEncoded());
        }
        return new ByteWriter()
                .bytes(certificates.toArray())
                .bytes(signature.sign())
                .toArray();
    }

    /** Whether that node has made this {@link #seal} of the text, with a certificate that is still good. */
    public boolean isSealedBy(String nodeUri, byte[] text, byte[] seal) {
        try {
            ByteReader in = new ByteReader(seal);
            List<X509Certificate> chain = Pem.certificates(in.bytes());
            requireNode(chain.toArray(Certificate[]::new), nodeUri);
            Signature signature = Pem.signatureOf(chain.get(0));
            signature.initVerify(chain.get(0).getPublicKey());
            signature.update(text);
            return signature.verify(in.bytes());
        } catch (GeneralSecurityException | CatalogException forged) {
            return false;
        }
    }

    /** Being signed is not enough: an authority may also serve other clusters, or a whole company. */
    public void requireNode(Certificate[] shown, String nodeUri) throws CertificateException {
        X509Certificate[] chain = Arrays.copyOf(shown, shown.length, X509Certificate[].class);
        authority.checkClientTrusted(chain, chain[0].getPublicKey().getAlgorithm());
        Collection<List<?>> names = chain[0].getSubjectAlternativeNames();
        if (names == null || !names.contains(List.of(URI_NAME, nodeUri))) {
            throw new CertificateException("expected a certificate for " + nodeUri + "; found one for " + names);
        }
    }
}
