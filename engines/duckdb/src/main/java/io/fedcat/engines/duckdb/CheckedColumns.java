package io.fedcat.engines.duckdb;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What has lately passed its checksums in one private copy. Any write to the file voids that. A disk may also damage a file without a
 * write, which shows only once the file has left the page cache, so a check holds only for a short time.
 */
final class CheckedColumns {
    private static final Duration HOLDS_FOR = Duration.ofSeconds(30);

    /** Two writes within a tick of the system's clock leave the same time on a file. */
    private static final Duration TICK = Duration.ofMillis(20);

    private record Stamp(@Nullable Object inode, long size, FileTime written) {}

    private final Path path;
    private final Map<Object, Long> checkedAt = new HashMap<>();
    private Optional<Stamp> stamp = Optional.empty();

    CheckedColumns(Path path) {
        this.path = path;
    }

    synchronized boolean has(Set<?> parts) {
        long now = System.nanoTime();
        for (Object part : parts) {
            Long at = checkedAt.get(part);
            if (at == null || now - at > HOLDS_FOR.toNanos()) {
                return false;
            }
        }
        return stamp.isPresent() && stamp.equals(stampNow());
    }

    /** @param check throws unless the parts are sound afterwards. If it had to mend them, they are checked once more next time. */
    void check(Set<?> parts, Runnable check) {
        long began = System.nanoTime();
        Instant settled = Instant.now().minus(TICK);
        Optional<Stamp> before =
                stampNow().filter(found -> found.written().toInstant().isBefore(settled));
        check.run();
        synchronized (this) {
            if (!before.equals(stamp)) {
                checkedAt.clear();
                stamp = before;
            }
            parts.forEach(part -> checkedAt.put(part, began));
        }
    }

    private Optional<Stamp> stampNow() {
        try {
            BasicFileAttributes found = Files.readAttributes(path, BasicFileAttributes.class);
            return Optional.of(new Stamp(found.fileKey(), found.size(), found.lastModifiedTime()));
        } catch (IOException gone) {
            return Optional.empty();
        }
    }
}
