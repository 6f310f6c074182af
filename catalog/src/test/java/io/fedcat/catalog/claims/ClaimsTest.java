package io.fedcat.catalog.claims;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClaimsTest {
    /** A restored catalog's tokens begin near the last of these. */
    @ParameterizedTest
    @ValueSource(longs = {0, (1L << 32) - 500, 1_800_000_000_000_000L})
    void theyAreThoseOfAPlainMapAndEarlierValuesStay(long tokensBefore) {
        Random random = new Random(tokensBefore);
        Claims claims = Claims.none(tokensBefore);
        Map<Long, Claim> expected = new TreeMap<>();
        for (long step = 0; step < 3000; step++) {
            long nowMs = step;
            Claims earlier = claims;
            List<Claim> expectedEarlier = List.copyOf(expected.values());

            claims = granted(claims.expire(nowMs), nowMs, 1 + random.nextInt(random.nextBoolean() ? 10 : 600));
            expected.values().removeIf(claim -> claim.expiresAtMs() <= nowMs);
            expected.put(claims.lastToken(), claims.live(claims.lastToken()));
            List<Long> tokens = random.longs(8, claims.lastToken() - 700, claims.lastToken() + 40)
                    .boxed()
                    .toList();
            claims = claims.renew(tokens, nowMs);
            tokens.forEach(token ->
                    expected.computeIfPresent(token, (same, claim) -> Claims.expiringAt(claim, nowMs + claim.ttlMs())));
            long token = tokens.get(0);
            assertThat(claims.isLive(token)).isEqualTo(expected.containsKey(token));
            assertThat(claims.isLive(token + (1L << 60)) || claims.isLive(token | Long.MIN_VALUE))
                    .isFalse();
            claims = expected.remove(token) == null ? claims : claims.release(token);
            if (step % 500 == 0) {
                claims = Claims.of(claims.all(), claims.lastToken(), tasks -> tasks.forEach(Runnable::run));
            }

            assertThat(inOrder(claims))
                    .isEqualTo(List.copyOf(expected.values()))
                    .hasSize(claims.size());
            assertThat(inOrder(earlier)).isEqualTo(expectedEarlier);
        }
        assertThat(claims.expire(10_000).charges().total()).isZero();
    }

    private static Claims granted(Claims claims, long nowMs, long ttlMs) {
        TableName name = new TableName("test", "t" + nowMs);
        Source files = new Source("files", SourceKind.FILES, "/files", 0, List.of(), FileBounds.NONE);
        return claims.grant(
                new AcquireClaim(name, "files", ClaimKind.WRITE, LaneSet.NONE, "holder", ttlMs, false),
                null,
                new Table(name, 1, 1, new Schema(1, List.of()), List.of(files)),
                nowMs,
                FormatLevel.NEWEST);
    }

    private static List<Claim> inOrder(Claims claims) {
        return claims.all().stream()
                .sorted(Comparator.comparingLong(Claim::token))
                .toList();
    }
}
