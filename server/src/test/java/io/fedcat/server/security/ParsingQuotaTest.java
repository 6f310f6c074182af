package io.fedcat.server.security;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.access.Identity;
import java.util.List;
import org.junit.jupiter.api.Test;

class ParsingQuotaTest {
    private static final Identity BUSY = new Identity("busy", List.of(), "");
    private static final Identity OTHER = new Identity("other", List.of(), "");

    private long nowNanos;
    private boolean shared = true;
    private final ParsingQuota quota = new ParsingQuota(0.25, () -> shared, () -> nowNanos, () -> nowNanos);

    @Test
    void aPrincipalGetsOneBurstAndThenItsShareAndCostsNoOtherAnything() {
        assertThat(msParsedInAMinute(BUSY)).isBetween(15_000L, 16_200L);
        quota.spend(OTHER, () -> pass(5000));

        assertThatThrownBy(() -> quota.spend(OTHER, () -> 0)).hasMessageContaining("'other' has used up its share");
        assertThat(quota.isUsedUp(BUSY)).isFalse();
    }

    @Test
    void theOperatorAndAPrincipalThatIsAloneHaveNoLimit() {
        assertThat(msParsedInAMinute(Identity.OPERATOR)).isEqualTo(60_000);
        shared = false;
        assertThat(msParsedInAMinute(BUSY)).isEqualTo(60_000);
    }

    private long msParsedInAMinute(Identity who) {
        long parsed = 0;
        for (int step = 0; step < 600; step++) {
            if (quota.isUsedUp(who)) {
                pass(100);
            } else {
                parsed += quota.spend(who, () -> pass(100));
            }
        }
        return parsed;
    }

    private long pass(long ms) {
        nowNanos += MILLISECONDS.toNanos(ms);
        return ms;
    }
}
