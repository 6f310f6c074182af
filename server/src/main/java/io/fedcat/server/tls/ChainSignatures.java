package io.fedcat.server.tls;

import io.netty.handler.ssl.OpenSsl;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import javax.net.ssl.X509TrustManager;

/** In a handshake, and only there, the JDK holds a chain to the signature algorithms that the TLS engine reports. */
final class ChainSignatures {
    /** What Netty reports for its OpenSSL engine. It cannot be set. */
    private static final Pattern REPORTED =
            Pattern.compile("SHA(1|224|256|384|512)with(RSA|ECDSA)|RSASSA-PSS", Pattern.CASE_INSENSITIVE);

    private ChainSignatures() {}

    /** The certificate over which a handshake would fail, in a chain that is otherwise trusted. */
    static Optional<X509Certificate> firstRefused(X509Certificate[] chain, X509TrustManager authority) {
        List<X509Certificate> trusted = List.of(authority.getAcceptedIssuers());
        List<X509Certificate> taken = new ArrayList<>();
        List<X509Certificate> refused = new ArrayList<>();
        for (X509Certificate each : chain) {
            boolean passes = trusted.contains(each)
                    || REPORTED.matcher(each.getSigAlgName()).matches();
            (passes ? taken : refused).add(each);
        }
        if (refused.isEmpty() || !OpenSsl.isAvailable() || (taken.contains(chain[0]) && suffice(taken, authority))) {
            return Optional.empty();
        }
        return Optional.of(refused.get(0));
    }

    static CertificateException refusalOf(X509Certificate certificate) {
        return new CertificateException(
                "expected certificates that are signed with ECDSA or RSA, by SHA-2; found that %s has signed %s with %s, which other nodes and Java clients refuse"
                        .formatted(
                                certificate.getIssuerX500Principal(),
                                certificate.getSubjectX500Principal(),
                                certificate.getSigAlgName()));
    }

    /** A file may have certificates that the path to the authority does not need. */
    private static boolean suffice(List<X509Certificate> chain, X509TrustManager authority) {
        try {
            authority.checkClientTrusted(
                    chain.toArray(X509Certificate[]::new),
                    chain.get(0).getPublicKey().getAlgorithm());
            return true;
        } catch (CertificateException untrusted) {
            return false;
        }
    }
}
