package io.fedcat.engines.duckdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.stores.DataFile;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalCopyCacheTest {
    @Test
    void onlyUnusedCopiesMakeRoomAndTheLeastRecentlyUsedGoesFirst(@TempDir Path dir) {
        LocalCopyCache cache = new LocalCopyCache(dir, 25);
        LocalCopyCache.Copy first = cache.acquire(1, file("a"), "").orElseThrow();
        LocalCopyCache.Copy second = cache.acquire(1, file("b"), "").orElseThrow();
        assertThat(cache.acquire(1, file("c"), "")).isEmpty();

        assertThat(cache.acquire(1, file("a"), "")).containsSame(first);
        first.release();
        first.release();
        second.release();

        assertThat(cache.acquire(1, file("c"), "")).isPresent();
        assertThat(first.path()).exists();
        assertThat(second.path()).doesNotExist();
    }

    private static DataFile file(String directory) {
        return new DataFile("s3://bucket/%s/same-name.parquet".formatted(directory), 1, 10, Map.of());
    }
}
