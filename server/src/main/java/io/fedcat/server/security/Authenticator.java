package io.fedcat.server.security;

import static java.util.Objects.requireNonNullElse;

import io.fedcat.model.access.AccessKey;
import io.fedcat.model.access.Secret;
import io.fedcat.model.cluster.SecurityConfig;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.tls.ReloadingValue;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns what a client shows into a {@link Requester}. */
public final class Authenticator {
    private static final Pattern BEARER = Pattern.compile("(?i:bearer) +(\\S+)");

    private final ReloadingValue<Set<String>> operatorKeys;
    private final @Nullable JwtVerifier jwts;

    public Authenticator(SecurityConfig config) throws IOException {
        this.operatorKeys = ReloadingValue.from(List.of(config.operatorKeys()), files -> hashes(files.get(0)));
        this.jwts = config.oidc() == null ? null : JwtVerifier.start(config.oidc());
    }

    /** It never blocks. A key's future is complete at once; whether the catalog knows the key is found out later. */
    public CompletableFuture<Requester> check(@Nullable String authorization) {
        Matcher header = BEARER.matcher(requireNonNullElse(authorization, ""));
        if (!header.matches()) {
            return refused(
                    "the header Authorization: Bearer and a credential; found none. The fedcat command takes it from FEDCAT_CREDENTIAL_FILE");
        }
        String credential = header.group(1);
        if (Secret.hasForm(credential)) {
            return CompletableFuture.completedFuture(
                    Requester.with(header.group(), VerifiedCredential.of(new Secret(credential)), operatorKeys::get));
        }
        return jwts == null
                ? refused("an access key, since no OIDC provider is configured; found something else")
                : jwts.verify(header.group(), credential);
    }

    private static CompletableFuture<Requester> refused(String expected) {
        return CompletableFuture.failedFuture(ErrorCode.UNAUTHENTICATED.exception("expected %s", expected));
    }

    private static Set<String> hashes(String file) {
        return Set.copyOf(file.lines()
                .map(line -> line.replaceFirst("#.*", "").strip())
                .filter(line -> !line.isEmpty())
                .map(AccessKey::requireSha256)
                .toList());
    }
}
