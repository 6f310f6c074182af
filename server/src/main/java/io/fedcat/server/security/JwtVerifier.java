package io.fedcat.server.security;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.crypto.factories.DefaultJWSVerifierFactory;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import io.fedcat.model.Limits;
import io.fedcat.model.access.Identity;
import io.fedcat.model.cluster.SecurityConfig;
import io.fedcat.model.error.ErrorCode;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.security.Key;
import java.text.ParseException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;

/** Checks JWTs on threads of its own, so that neither a slow provider nor a flood of forgeries holds up a cut. */
final class JwtVerifier {
    private static final int THREADS = 2;
    private static final int MAX_WAITING = 4096;
    private static final long REFRESH_CHECK_S = 15;

    /** They go into the log with each write. */
    private static final int MAX_GROUPS = 256;

    private final String userClaim;
    private final String groupsClaim;
    private final SecurityConfig.Oidc provider;
    private final ProviderKeys keys;
    private final Executor threads = new ThreadPoolExecutor(
            THREADS,
            THREADS,
            0,
            SECONDS,
            new ArrayBlockingQueue<>(MAX_WAITING),
            new DefaultThreadFactory("fedcat-jwt", true));

    JwtVerifier(SecurityConfig.Oidc provider, ProviderKeys keys) {
        this.provider = provider;
        this.keys = keys;
        userClaim = requireNonNullElse(provider.userClaim(), "sub");
        groupsClaim = requireNonNullElse(provider.groupsClaim(), "groups");
    }

    static JwtVerifier start(SecurityConfig.Oidc provider) throws IOException {
        ProviderKeys keys = new ProviderKeys(new Discovery(provider.issuer())::keys, System::nanoTime);
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("fedcat-jwt-keys", true))
                .scheduleWithFixedDelay(keys::refresh, REFRESH_CHECK_S, REFRESH_CHECK_S, SECONDS);
        return new JwtVerifier(provider, keys);
    }

    /** The requester has rights only for as long as the provider publishes the key that signed the JWT. */
    CompletableFuture<Requester> verify(String authorization, String jwt) {
        try {
            return CompletableFuture.supplyAsync(() -> requesterOf(authorization, jwt), threads);
        } catch (RejectedExecutionException full) {
            return CompletableFuture.failedFuture(
                    ErrorCode.OVERLOADED.exception("too many JWTs are waiting to be checked"));
        }
    }

    private Requester requesterOf(String authorization, String jwt) {
        LastKeyTried signer = new LastKeyTried();
        VerifiedCredential.Bearer bearer = bearerOf(jwt, processorWith(signer));
        String fingerprint = signer.fingerprint;
        VerifiedCredential proof = (access, published) -> {
            if (!published.contains(fingerprint)) {
                throw ErrorCode.UNAUTHENTICATED.exception(
                        "expected a JWT under one of the provider's keys; found one whose key it is no longer known to publish");
            }
            return bearer;
        };
        return Requester.with(authorization, proof, keys::trusted);
    }

    /** A JWT need not name its key. The library tries those that may fit, and stops at the one that does. */
    private static final class LastKeyTried extends DefaultJWSVerifierFactory {
        private String fingerprint = "";

        @Override
        public JWSVerifier createJWSVerifier(JWSHeader header, Key key) throws JOSEException {
            fingerprint = ProviderKeys.fingerprint(key);
            return super.createJWSVerifier(header, key);
        }
    }

    private DefaultJWTProcessor<SecurityContext> processorWith(LastKeyTried signer) {
        DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
        processor.setJWSVerifierFactory(signer);
        // Never a shared secret, or "none": the JWT itself names its algorithm.
        processor.setJWSKeySelector(new JWSVerificationKeySelector<>(JWSAlgorithm.Family.SIGNATURE, keys));
        processor.setJWSTypeVerifier(
                new DefaultJOSEObjectTypeVerifier<>(JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), null));
        processor.setJWTClaimsSetVerifier(new DefaultJWTClaimsVerifier<>(
                provider.audience(),
                new JWTClaimsSet.Builder().issuer(provider.issuer().toString()).build(),
                Set.of("exp", userClaim)));
        return processor;
    }

    private VerifiedCredential.Bearer bearerOf(String jwt, DefaultJWTProcessor<SecurityContext> processor) {
        try {
            JWTClaimsSet claims = processor.process(jwt, null);
            String user = Limits.text("a user", requireNonNull(claims.getStringClaim(userClaim)));
            List<String> groups = requireNonNullElse(claims.getStringListClaim(groupsClaim), List.<String>of());
            Limits.atMost("groups", groups.size(), MAX_GROUPS);
            return new VerifiedCredential.Bearer(
                    new Identity(
                            Identity.OIDC_PREFIX + user,
                            groups.stream()
                                    .map(group -> Identity.GROUP_PREFIX + group)
                                    .toList(),
                            ""),
                    claims.getExpirationTime().toInstant().toEpochMilli());
        } catch (KeySourceException e) {
            throw ErrorCode.UNAVAILABLE.exception("cannot fetch the OIDC provider's keys: %.200s", e.getMessage());
        } catch (ParseException | BadJOSEException | JOSEException | RuntimeException e) {
            throw ErrorCode.UNAUTHENTICATED.exception(
                    "expected an access key or a valid JWT; found: %.200s", e.getMessage());
        }
    }
}
