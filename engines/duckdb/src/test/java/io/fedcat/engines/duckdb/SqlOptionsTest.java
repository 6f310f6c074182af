package io.fedcat.engines.duckdb;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SqlOptionsTest {
    @Test
    void aServersQueriesGetMoreThanEightThreadsOnlyWithTheMemoryForThem() {
        assertThat(SqlOptions.forOneOf(8, 32, 128 << 10)).isEqualTo(new SqlOptions(32, 4096));
        assertThat(SqlOptions.forOneOf(8, 32, 32 << 10)).isEqualTo(new SqlOptions(16, 2048));
        assertThat(SqlOptions.forOneOf(8, 32, 4 << 10)).isEqualTo(new SqlOptions(8, 2048));
        assertThat(SqlOptions.forOneOf(8, 2, 128 << 10)).isEqualTo(new SqlOptions(2, 1024));
    }
}
