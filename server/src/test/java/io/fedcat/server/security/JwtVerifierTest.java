package io.fedcat.server.security;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.fedcat.catalog.Catalog;
import io.fedcat.model.cluster.SecurityConfig;
import java.net.URI;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.junit.jupiter.api.Test;

class JwtVerifierTest {
    private static final String ISSUER = "https://login.example.com";
    private static final long FAR_AHEAD_S = 1L << 33;

    private volatile List<JWK> published = List.of();
    private volatile long nanos;
    private final ProviderKeys keys = new ProviderKeys(() -> new JWKSet(published).toPublicJWKSet(), () -> nanos);
    private final JwtVerifier verifier =
            new JwtVerifier(new SecurityConfig.Oidc(URI.create(ISSUER), "fedcat", null, null), keys);

    @Test
    void anOpenConnectionLosesItsRightsWithTheKeyThatSignedItsJwt() throws JOSEException {
        ECKey stolen = new ECKeyGenerator(Curve.P_256).generate();
        ECKey kept = new ECKeyGenerator(Curve.P_256).generate();
        published = List.of(stolen, kept);
        Requester thief = connectedWith(stolen);
        Requester user = connectedWith(kept);
        thief.rightsIn(Catalog.EMPTY);
        user.rightsIn(Catalog.EMPTY);

        published = List.of(kept);
        nanos = ProviderKeys.FRESH_FOR.toNanos();
        keys.refresh();

        assertThatThrownBy(() -> thief.rightsIn(Catalog.EMPTY)).hasMessageContaining("no longer known to publish");
        user.rightsIn(Catalog.EMPTY);
    }

    /** The JWT names no key, so only its signature tells which one it rests on. */
    private Requester connectedWith(ECKey key) throws JOSEException {
        SignedJWT jwt = new SignedJWT(
                new JWSHeader(JWSAlgorithm.ES256),
                new JWTClaimsSet.Builder()
                        .issuer(ISSUER)
                        .audience("fedcat")
                        .subject("ana")
                        .expirationTime(Date.from(Instant.ofEpochSecond(FAR_AHEAD_S)))
                        .build());
        jwt.sign(new ECDSASigner(key));
        return verifier.verify("", jwt.serialize()).join();
    }
}
