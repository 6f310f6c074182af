package io.fedcat.server.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** Reads certificates and keys from PEM text. */
public final class Pem {
    private static final Pattern PKCS_8 = Pattern.compile("BEGIN PRIVATE KEY-----([^-]+)-----END");

    /** The name under which {@link #keysOf} keeps the key. */
    static final String ALIAS = "node";

    private static final char[] NO_PASSWORD = {};

    private Pem() {}

    /** At least one. */
    public static List<X509Certificate> certificates(String pem) throws CertificateException {
        return certificates(pem.getBytes(UTF_8));
    }

    /** Likewise, from PEM or DER. */
    static List<X509Certificate> certificates(byte[] encoded) throws CertificateException {
        List<X509Certificate> all =
                CertificateFactory.getInstance("X.509").generateCertificates(new ByteArrayInputStream(encoded)).stream()
                        .map(X509Certificate.class::cast)
                        .toList();
        if (all.isEmpty()) {
            throw new CertificateException("expected a certificate; found none");
        }
        return all;
    }

    /** The key must be the certificate's, which it is not while only one of the two files has been replaced. */
    public static PrivateKey keyOf(X509Certificate certificate, String pem) throws GeneralSecurityException {
        Matcher body = PKCS_8.matcher(pem);
        if (!body.find()) {
            throw new KeyException("expected a PKCS #8 private key; 'openssl pkcs8 -topk8 -nocrypt' converts others");
        }
        String algorithm = certificate.getPublicKey().getAlgorithm();
        PrivateKey key = KeyFactory.getInstance(algorithm)
                .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(body.group(1))));

        Signature signature = signatureOf(certificate);
        signature.initSign(key);
        byte[] signed = signature.sign();
        signature.initVerify(certificate.getPublicKey());
        if (!signature.verify(signed)) {
            throw new KeyException(
                    "expected the private key of " + certificate.getSubjectX500Principal() + "; found another");
        }
        return key;
    }

    static Signature signatureOf(X509Certificate certificate) throws GeneralSecurityException {
        return Signature.getInstance(
                certificate.getPublicKey().getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
    }

    public static X509TrustManager trustIn(String pem) throws GeneralSecurityException, IOException {
        KeyStore store = emptyStore();
        for (X509Certificate each : certificates(pem)) {
            store.setCertificateEntry("authority" + store.size(), each);
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        return (X509TrustManager) trust.getTrustManagers()[0];
    }

    public static KeyManagerFactory keysOf(X509Certificate[] chain, String keyPem)
            throws GeneralSecurityException, IOException {
        KeyStore store = emptyStore();
        store.setKeyEntry(ALIAS, keyOf(chain[0], keyPem), NO_PASSWORD, chain);
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(store, NO_PASSWORD);
        return keys;
    }

    /** It never leaves memory. PKCS #12 would spend ten thousand rounds of hashing on each use of its key. */
    private static KeyStore emptyStore() throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        return store;
    }
}
