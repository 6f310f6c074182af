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
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.ClockReading;
import io.grpc.Metadata;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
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

    /** A client that shows one credential. It is closed once neither the cache nor any call has it. */
    private final class Line implements AutoCloseable {
        final FedcatClient catalog;
        private final String credential;
        private final AtomicInteger users = new AtomicInteger(1);

        Line(String credential) {
            this.credential = credential;
            this.catalog = threads.connect(
                    options.withCredentials(secured ? options.credentials().showing(credential) : Credentials.NONE));
        }

        boolean tryUse() {
            return users.updateAndGet(count -> count == 0 ? 0 : count + 1) > 0;
        }

        @Override
        public void close() {
            if (users.decrementAndGet() == 0) {
                open.remove(credential, this);
                catalog.close();
            }
        }
    }

    private final ClientThreads threads = new ClientThreads(2);
    private final ClientOptions options;
    private final boolean secured;
    private final Cache<String, Line> byCredential;

    /** Also those that are not accepted yet, so that a dashboard's first calls open one connection between them. */
    private final Map<String, Line> open = new ConcurrentHashMap<>();

    Callers(ClientOptions options, boolean secured) {
        this.options = options;
        this.secured = secured;
        this.byCredential = Caffeine.newBuilder()
                .maximumSize(MAX_CREDENTIALS)
                .expireAfterAccess(Duration.ofMinutes(10))
                .scheduler(Scheduler.systemScheduler())
                .<String, Line>removalListener(
                        (credential, line, cause) -> Optional.ofNullable(line).ifPresent(Line::close))
                .build();
    }

    /** Whether the catalog has answered, and said no to the credential or for lack of a grant. */
    static boolean isDenial(CatalogException e) {
        return e.code() == ErrorCode.FORBIDDEN || e.code() == ErrorCode.UNAUTHENTICATED;
    }

    Authenticated authenticate(Metadata headers) {
        String authorization = headers.get(AUTHORIZATION);
        String credential = secured ? credentialIn(authorization) : "";
        boolean loggingIn = authorization != null && authorization.regionMatches(true, 0, "basic", 0, 5);
        return authenticate(credential, headers.get(CATALOG), loggingIn ? (secured ? credential : "anonymous") : null);
    }

    Authenticated authenticate(String credential) {
        return authenticate(credential, null, null);
    }

    /** Does some work with a client that shows a credential. */
    <T> T as(String credential, Function<FedcatClient, T> work) {
        try (Line line = lineOf(credential)) {
            return work.apply(line.catalog);
        }
    }

    @Override
    public void close() {
        byCredential.invalidateAll();
        threads.close();
    }

    /** Only a credential that the catalog has accepted is kept, so a stranger's guesses cannot push out real callers. */
    private Authenticated authenticate(String credential, @Nullable String meantCatalog, @Nullable String token) {
        Line line = lineOf(credential);
        try {
            Authenticated caller = new Authenticated(credential, token, line);
            requireCatalog(line.catalog, meantCatalog);
            var unused = byCredential.get(credential, unknown -> {
                line.tryUse();
                return line;
            });
            return caller;
        } catch (RuntimeException e) {
            line.close();
            throw e;
        }
    }

    private Line lineOf(String credential) {
        return open.compute(
                credential, (same, known) -> known != null && known.tryUse() ? known : new Line(credential));
    }

    private static void requireCatalog(FedcatClient catalog, @Nullable String meant) {
        String served =
                meant == null ? null : Blocking.await(catalog.catalogTag()).toString();
        if (!Objects.equals(meant, served)) {
            throw ErrorCode.OTHER_CATALOG.exception(
                    "expected a SQL server of the catalog that --catalog or FEDCAT_URL names; found one of %s. Name that catalog's server, or use --local",
                    served);
        }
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

    /** The caller of one call, which closes it. */
    static final class Authenticated implements AutoCloseable {
        private final String credential;
        private final @Nullable String token;
        private final Line line;
        private volatile long readAtNanos = System.nanoTime();
        private volatile ClockReading reading;

        private Authenticated(String credential, @Nullable String token, Line line) {
            this.credential = credential;
            this.token = token;
            this.line = line;
            this.reading = Blocking.await(line.catalog.standing());
        }

        /** Empty if the catalog has no security. */
        String credential() {
            return credential;
        }

        String principal() {
            return reading.principal();
        }

        /** What a client that sent a password is to send from now on. It is the same credential, so there is no session. */
        @Nullable
        String token() {
            return token;
        }

        FedcatClient catalog() {
            return line.catalog;
        }

        ClockReading reading() {
            return reading;
        }

        /** When the catalog was last asked about this caller. */
        long readAtNanos() {
            return readAtNanos;
        }

        /** Nothing if the node did not say: it is of an earlier release, or the caller has very many grants. */
        Optional<Scopes> readable() {
            return Optional.of(reading.readable())
                    .filter(said -> !said.isEmpty())
                    .map(Scopes::of);
        }

        void readAgain() {
            long began = System.nanoTime();
            reading = Blocking.await(line.catalog.standing());
            readAtNanos = began;
        }

        @Override
        public void close() {
            line.close();
        }

        @Override
        public String toString() {
            return principal();
        }
    }
}
