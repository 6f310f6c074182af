package io.fedcat.acceptance.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import io.fedcat.model.cluster.SecurityConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.util.List;

/** As much of an OIDC provider as a node ever sees: a discovery document, public keys, and JWTs. */
public final class Provider implements AutoCloseable {
    private final HttpServer server;
    private volatile RSAKey key = newKey();

    public Provider() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            String body = switch (exchange.getRequestURI().getPath()) {
                case "/realm/.well-known/openid-configuration" ->
                    "{\"issuer\":\"%s\",\"jwks_uri\":\"%1$s/certs\"}".formatted(issuer());
                case "/realm/certs" -> new JWKSet(key).toString();
                default -> "{}";
            };
            exchange.sendResponseHeaders(200, 0);
            try (exchange) {
                exchange.getResponseBody().write(body.getBytes(UTF_8));
            }
        });
        server.start();
    }

    public SecurityConfig.Oidc config() {
        return new SecurityConfig.Oidc(issuer(), "fedcat", null, null);
    }

    /** Those of a good JWT, for an hour. */
    public JWTClaimsSet.Builder claims(String user, String... groups) {
        return new JWTClaimsSet.Builder()
                .issuer(issuer().toString())
                .audience("fedcat")
                .subject(user)
                .claim("groups", List.of(groups))
                .claim("exp", Instant.now().getEpochSecond() + 3600);
    }

    public String sign(JWTClaimsSet.Builder claims) {
        return sign(claims, key);
    }

    /** Under another key that bears the name of the true one. */
    public String forge(JWTClaimsSet.Builder claims) {
        return sign(claims, new RSAKey.Builder(newKey()).keyID(key.getKeyID()).build());
    }

    /** What an attacker would try as a shared secret. */
    public byte[] publicKey() throws JOSEException {
        return key.toPublicKey().getEncoded();
    }

    public void rotate() {
        key = newKey();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private URI issuer() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/realm");
    }

    private static String sign(JWTClaimsSet.Builder claims, RSAKey key) {
        try {
            SignedJWT jwt = new SignedJWT(
                    new JWSHeader.Builder(JWSAlgorithm.RS256)
                            .keyID(key.getKeyID())
                            .build(),
                    claims.build());
            jwt.sign(new RSASSASigner(key));
            return jwt.serialize();
        } catch (JOSEException e) {
            throw new AssertionError(e);
        }
    }

    private static RSAKey newKey() {
        try {
            return new RSAKeyGenerator(2048).keyIDFromThumbprint(true).generate();
        } catch (JOSEException e) {
            throw new AssertionError(e);
        }
    }
}
