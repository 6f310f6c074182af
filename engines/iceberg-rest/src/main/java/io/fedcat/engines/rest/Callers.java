package io.fedcat.engines.rest;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.fedcat.client.ClientOptions;
import io.fedcat.client.ClientThreads;
import io.fedcat.client.Credentials;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The catalog clients of the front's callers, one for each credential. The front has no credential of its own and decides
 * nothing about access: the catalog checks the caller's credential and grants in every request.
 */
final class Callers implements AutoCloseable {
    private static final String BEARER = "Bearer ";
    private static final int MAX_CREDENTIALS = 4096;
    private static final Duration CLOSE_WHEN_IDLE_FOR = Duration.ofMinutes(5);

    private final ClientThreads threads = new ClientThreads(2);
    private final ClientOptions options;
    private final boolean secured;
    private final Cache<String, Caller> byCredential = Caffeine.newBuilder()
            .maximumSize(MAX_CREDENTIALS)
            .expireAfterAccess(CLOSE_WHEN_IDLE_FOR)
            .scheduler(Scheduler.systemScheduler())
            .<String, Caller>removalListener(
                    (credential, caller, cause) -> Optional.ofNullable(caller).ifPresent(Caller::close))
            .build();

    Callers(ClientOptions options, boolean secured) {
        this.options = options;
        this.secured = secured;
    }

    /** Does some work as the caller whose {@code Authorization} header this is. */
    <T> CompletableFuture<T> as(@Nullable String authorization, Function<Caller, CompletableFuture<T>> work) {
        String credential = secured ? credentialIn(authorization) : "";
        Caller caller = byCredential.get(credential, this::connect);
        return work.apply(caller).whenComplete((result, failure) -> {
            if (failure != null && Problem.of(failure).code() == ErrorCode.UNAUTHENTICATED) {
                // Otherwise a stranger's guesses would take the places of real callers. The pause lets the calls that
                // are under
                // way get their own 401.
                CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS)
                        .execute(() -> byCredential.asMap().remove(credential, caller));
            }
        });
    }

    @Override
    public void close() {
        byCredential.invalidateAll();
        threads.close();
    }

    private Caller connect(String credential) {
        Credentials shown = secured ? options.credentials().showing(credential) : Credentials.NONE;
        return new Caller(threads.connect(options.withCredentials(shown)));
    }

    private static String credentialIn(@Nullable String authorization) {
        if (authorization == null
                || !authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())
                || authorization.substring(BEARER.length()).isBlank()) {
            throw ErrorCode.UNAUTHENTICATED.exception(
                    "expected a bearer credential; found none. Set the Iceberg catalog's 'token' to an access key's secret or a JWT");
        }
        return authorization.substring(BEARER.length());
    }
}
