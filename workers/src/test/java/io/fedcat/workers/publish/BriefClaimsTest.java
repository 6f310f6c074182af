package io.fedcat.workers.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BriefClaimsTest {
    private final AtomicLong nanos = new AtomicLong();
    private final BriefClaims brief = new BriefClaims(ofSeconds(10), nanos::get);

    @Test
    void aClaimLastsTwiceTheLongestDelayButNoLongerThanOthers() {
        brief.noteDelay(ofMillis(700));
        assertThat(brief.ofActiveLog()).isEqualTo(ofMillis(1500));
        brief.noteDelay(ofSeconds(2));
        assertThat(brief.ofActiveLog()).isEqualTo(ofSeconds(6));
        brief.noteDelay(ofSeconds(50));
        assertThat(brief.ofHeavyLog()).isEqualTo(ofSeconds(10));
    }

    @Test
    void claimsShortenOnlyOnceTheDelaysHaveEnded() {
        brief.noteDelay(ofSeconds(2));
        for (int second = 0; second < 100; second++) {
            nanos.addAndGet(ofSeconds(1).toNanos());
            assertThat(brief.ofActiveLog()).isEqualTo(ofSeconds(6));
            brief.noteDelay(ofMillis(second % 20 == 0 ? 1600 : 1));
        }
        nanos.addAndGet(ofSeconds(60).toNanos());
        assertThat(brief.ofActiveLog()).isEqualTo(ofMillis(1500));
    }

    @Test
    void amongVeryManyTablesOnlyHeavyOnesAreClaimedBriefly() {
        brief.setOnlyIfHeavy(true);
        assertThat(brief.ofActiveLog()).isEqualTo(ofSeconds(10));
        assertThat(brief.ofHeavyLog()).isEqualTo(ofMillis(1500));
    }
}
