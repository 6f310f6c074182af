package io.fedcat.engines.flight.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.engines.duckdb.SqlOptions;
import org.junit.jupiter.api.Test;

class ThreadShareTest {
    @Test
    void aCrowdsQueriesGetFewerThreadsButNeverMoreAndKeepTheirMemory() {
        assertThat(ThreadShare.of(new SqlOptions(32, 4096), 8, 32))
                .isEqualTo(new ThreadShare(new SqlOptions(6, 4096), 4));
        assertThat(ThreadShare.of(new SqlOptions(32, 4096), 64, 32))
                .isEqualTo(new ThreadShare(new SqlOptions(4, 4096), 6));
        assertThat(ThreadShare.of(new SqlOptions(2, 100), 8, 32).options()).isEqualTo(new SqlOptions(2, 100));
    }
}
