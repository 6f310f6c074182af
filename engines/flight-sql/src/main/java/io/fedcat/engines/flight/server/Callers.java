package io.fedcat.engines.flight.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.fedcat.client.Blocking;
import io.fedcat.client.ClientOptions;
import io.fedcat.client.ClientThreads;
import io.fedcat.client.Credentials;
import io.fedcat.client.FedcatClient;
import io.fedcat.engines.flight.Statement;
import io.fedcat.model.error.ErrorCode;
import io.grpc.Metadata;
import java.time.Duration;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds out who makes each call, before the call does anything else. The server has no credential of its own and decides
 * nothing about access: the catalog checks the caller's credential in every call, and its grants in every cut and listing.
 */
final class Callers implements AutoCloseable {
    static final Metadata.Key<String> AUTHORIZATION =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

    private static final Metadata.Key<String> CATALOG =
            Metadata.Key.of(Statement.CATALOG, Metadata.ASCII_STRING_MARSHALLER);
    private static final Pattern HEADER = Pattern.compile("(?i)(bearer|basic) +(\\S+)");
    private static final Pattern CREDENTIAL = Pattern.compile("\\p{Graph}+");
    private static final int MAX_CREDENTIALS = 4096;

    private final ClientThreads threads = new ClientThreads(2);
    private final ClientOptions options;
    private final boolean secured;
    private final Cache<String, FedcatClient> byCredential;

    Callers(ClientOptions options, boolean secured) {
        this.options = options;
        this.secured = secured;
        this.byCredential = Caffeine.newBuilder()
                .maximumSize(MAX_CREDENTIALS)
                .expireAfterAccess(options.timeout().plus(Duration.ofMinutes(10)))
                .scheduler(Scheduler.systemScheduler())
                .<String, FedcatClient>removalListener((credential, catalog, cause) ->
                        Optional.ofNullable(catalog).ifPresent(FedcatClient::close))
                .build();
    }

    Authenticated authenticate(Metadata headers) {
        String authorization = headers.get(AUTHORIZATION);
        String credential = secured ? credentialIn(authorization) : "";
        boolean loggingIn = authorization != null && authorization.regionMatches(true, 0, "basic", 0, 5);
        return new Authenticated(
                credential,
                principalOf(credential, headers.get(CATALOG)),
                loggingIn ? (secured ? credential : "anonymous") : null);
    }

    /** A client that shows a credential, if the catalog accepts that. */
    FedcatClient catalogAs(String credential) {
        principalOf(credential, null);
        return Optional.ofNullable(byCredential.getIfPresent(credential)).orElseThrow(Callers::noCredential);
    }

    Authenticated authenticate(String credential) {
        return new Authenticated(credential, principalOf(credential, null), null);
    }

    @Override
    public void close() {
        byCredential.invalidateAll();
        threads.close();
    }

    /** Only a credential that the catalog has accepted is kept, so a stranger's guesses cannot push out real callers. */
    private String principalOf(String credential, @Nullable String meantCatalog) {
        FedcatClient known = byCredential.getIfPresent(credential);
        if (known != null) {
            return ask(known, meantCatalog);
        }
        FedcatClient created = threads.connect(
                options.withCredentials(secured ? options.credentials().showing(credential) : Credentials.NONE));
        FedcatClient kept = null;
        try {
            String principal = ask(created, meantCatalog);
            kept = byCredential.get(credential, unused -> created);
            return principal;
        } finally {
            if (!created.equals(kept)) {
                created.close();
            }
        }
    }

    private static String ask(FedcatClient catalog, @Nullable String meant) {
        String principal = Blocking.await(catalog.principal());
        String served = Blocking.await(catalog.catalogTag()).toString();
        if (meant != null && !meant.equals(served)) {
            throw ErrorCode.OTHER_CATALOG.exception(
                    "expected a SQL server of the catalog that --catalog or FEDCAT_URL names; found one of %s. Name that catalog's server, or use --local",
                    served);
        }
        return principal;
    }

    /** Many tools can send only a user and a password. The password is then the credential, and the user is ignored. */
    private static String credentialIn(@Nullable String authorization) {
        Matcher header = HEADER.matcher(String.valueOf(authorization));
        String credential = "";
        if (header.matches()) {
            credential = header.group(1).equalsIgnoreCase("bearer") ? header.group(2) : passwordIn(header.group(2));
        }
        if (!CREDENTIAL.matcher(credential).matches()) {
            throw noCredential();
        }
        return credential;
    }

    static RuntimeException noCredential() {
        return ErrorCode.UNAUTHENTICATED.exception(
                "expected a credential; found none. Give an access key's secret or a JWT as the password, or as the token. If ADBC has connected anew, prepare its statement again");
    }

    private static String passwordIn(String basic) {
        try {
            String pair = new String(Base64.getDecoder().decode(basic), UTF_8);
            // A principal's name may hold a colon, and a credential never does.
            return pair.substring(pair.lastIndexOf(':') + 1).strip();
        } catch (IllegalArgumentException notBase64) {
            return "";
        }
    }

    /**
     * @param credential empty if the catalog has no security
     * @param token what a client that sent a password is to send from now on. It is the same credential, so there is no session.
     */
    record Authenticated(
            String credential, String principal, @Nullable String token) {
        @Override
        public String toString() {
            return principal;
        }
    }
}
