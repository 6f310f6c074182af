package io.fedcat.engines.duckdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.file.DataFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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

    @Test
    void onlyTheSameCallersShareACopyAndAllShareTheRoom(@TempDir Path dir) throws IOException {
        SharedCopies shared = new SharedCopies(Files.createDirectory(dir.resolve("shared")), 25);
        LocalCopyCache first = sharing(dir, shared, "ana");
        LocalCopyCache second = sharing(dir, shared, "ana");
        LocalCopyCache stranger = sharing(dir, shared, "bo");
        LocalCopyCache.Copy fetched = first.acquire(1, file("a"), "").orElseThrow();
        Files.writeString(fetched.path(), "rows");

        LocalCopyCache.Copy linked = second.acquire(1, file("a"), "").orElseThrow();
        assertThat(linked.path()).hasContent("rows");
        LocalCopyCache.Copy strangers = stranger.acquire(1, file("a"), "").orElseThrow();
        assertThat(strangers.path()).isEmptyFile();

        fetched.release();
        assertThat(first.acquire(1, file("b"), ""))
                .as("while another process reads it")
                .isEmpty();
        assertThat(linked.path()).hasContent("rows");
        linked.release();
        assertThat(second.acquire(1, file("b"), "")).isPresent();

        // As when its process is killed.
        Files.delete(strangers.path());
        shared.sweep(Duration.ofHours(1));
        assertThat(first.acquire(1, file("c"), "")).isEmpty();
        shared.sweep(Duration.ZERO);
        assertThat(first.acquire(1, file("c"), "")).isPresent();
    }

    private static LocalCopyCache sharing(Path dir, SharedCopies shared, String callers) throws IOException {
        LocalCopyCache cache = new LocalCopyCache(Files.createTempDirectory(dir, null), 25);
        cache.share(shared, callers);
        return cache;
    }

    private static DataFile file(String directory) {
        return new DataFile("s3://bucket/%s/same-name.parquet".formatted(directory), 1, 10, Map.of());
    }
}
