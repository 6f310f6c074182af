package io.fedcat.server.security;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyConverter;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.proc.SecurityContext;
import java.io.IOException;
import java.security.Key;
import java.text.ParseException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An OIDC provider's keys, cached by elapsed time. The library's cache goes by the wall clock, and after that steps back it
 * trusts withdrawn keys until the clock has caught up. It is safe for any number of threads.
 */
final class ProviderKeys implements JWKSource<SecurityContext> {
    static final Duration FRESH_FOR = Duration.ofMinutes(5);

    /** A provider that is down for a day costs no one their access, as long as their JWTs last. */
    static final Duration USABLE_FOR = Duration.ofDays(1);

    /** A JWT under an unknown key causes a fetch, since the provider may have rotated. Anyone can send one. */
    static final Duration TWO_FETCHES_IN = Duration.ofSeconds(5);

    private static final JWKSelector ANY_KEY = new JWKSelector(new JWKMatcher.Builder().build());

    interface Fetch {
        JWKSet keys() throws IOException, ParseException;
    }

    private record Fetched(JWKSet keys, Set<String> fingerprints, long atNanos) {}

    private final Fetch fetch;
    private final LongSupplier nanos;
    private volatile @Nullable Fetched latest;
    private volatile String lastFailure = "";
    private long lastTryNanos;
    private long tryBeforeNanos;

    ProviderKeys(Fetch fetch, LongSupplier nanos) {
        this.fetch = fetch;
        this.nanos = nanos;
        this.lastTryNanos = nanos.getAsLong() - TWO_FETCHES_IN.toNanos();
        this.tryBeforeNanos = lastTryNanos;
    }

    @Override
    public List<JWK> get(JWKSelector wanted, @Nullable SecurityContext unused) throws KeySourceException {
        if (!hasFresh(wanted)) {
            fetchFor(wanted);
        }
        JWKSet usable = youngerThan(USABLE_FOR);
        if (usable == null) {
            throw new KeySourceException(lastFailure);
        }
        return wanted.select(usable);
    }

    /** The fingerprints of the keys that are trusted now. It never blocks, and gives the same instance until the next fetch. */
    Set<String> trusted() {
        Fetched known = latest;
        return known != null && nanos.getAsLong() - known.atNanos < USABLE_FOR.toNanos()
                ? known.fingerprints
                : Set.of();
    }

    static String fingerprint(Key key) {
        return Base64.getEncoder().encodeToString(key.getEncoded());
    }

    /** A connection shows its JWT only once, so the keys must also be fetched while nobody shows a new one. */
    void refresh() {
        if (latest != null) {
            fetchFor(ANY_KEY);
        }
    }

    private boolean hasFresh(JWKSelector wanted) {
        JWKSet fresh = youngerThan(FRESH_FOR);
        return fresh != null && !wanted.select(fresh).isEmpty();
    }

    private @Nullable JWKSet youngerThan(Duration age) {
        Fetched known = latest;
        return known != null && nanos.getAsLong() - known.atNanos < age.toNanos() ? known.keys : null;
    }

    private synchronized void fetchFor(JWKSelector wanted) {
        long now = nanos.getAsLong();
        // Another thread may have fetched the key while this one waited.
        if (hasFresh(wanted) || now - tryBeforeNanos < TWO_FETCHES_IN.toNanos()) {
            return;
        }
        tryBeforeNanos = lastTryNanos;
        lastTryNanos = now;
        try {
            JWKSet keys = fetch.keys();
            Set<String> fingerprints = KeyConverter.toJavaKeys(keys.getKeys()).stream()
                    .map(ProviderKeys::fingerprint)
                    .collect(toUnmodifiableSet());
            latest = new Fetched(keys, fingerprints, now);
        } catch (IOException | ParseException | RuntimeException e) {
            lastFailure = e.toString();
        }
    }
}
