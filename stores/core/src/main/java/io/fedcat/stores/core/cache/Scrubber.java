package io.fedcat.stores.core.cache;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.stores.cached.CachedFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Checks cached files against their checksums at a bounded rate, and first those that it has left alone for longest. */
final class Scrubber {
    /** A small file counts as this large, since on S3 its requests cost more than its bytes. */
    private static final long LEAST_BYTES = 1 << 20;

    private final double bytesPerNano;
    private final long mostAtOnce;
    private final Map<String, Long> checkedInRound = new HashMap<>();
    private long round;

    /** How many bytes may be read now. A large file leaves a debt. */
    private double allowance;

    private long allowedAt = System.nanoTime();

    private Scrubber(long bytes, Duration every) {
        this.bytesPerNano = (double) bytes / every.toNanos();
        this.mostAtOnce = bytes;
        this.allowance = (double) bytes;
    }

    /** For a writer whose readers check each file themselves, so that damage only slows them down. */
    static Scrubber slow() {
        return new Scrubber(LEAST_BYTES, Duration.ofSeconds(10));
    }

    /** For a writer whose readers fail on a damaged file. A small cache is checked whole before each cover. */
    static Scrubber quick() {
        return new Scrubber(32 * LEAST_BYTES, Duration.ofSeconds(1));
    }

    /** @param check throws {@link MissingDataException} for a file that is gone or damaged */
    List<CachedFile> findDamaged(List<CachedFile> files, Consumer<CachedFile> check) {
        long now = System.nanoTime();
        allowance = Math.min((double) mostAtOnce, allowance + (double) (now - allowedAt) * bytesPerNano);
        allowedAt = now;
        if (allowance < LEAST_BYTES) {
            return List.of();
        }
        round++;
        checkedInRound.keySet().retainAll(files.stream().map(CachedFile::name).collect(Collectors.toSet()));
        // A new file goes to the back, or a busy table's short-lived files would take every turn.
        files.forEach(file -> checkedInRound.putIfAbsent(file.name(), round - 1));
        List<CachedFile> due = new ArrayList<>();
        for (CachedFile file : files.stream()
                .sorted(Comparator.comparing(each -> checkedInRound.getOrDefault(each.name(), 0L)))
                .toList()) {
            if (allowance >= LEAST_BYTES) {
                allowance -= (double) Math.max(LEAST_BYTES, file.bytes());
                checkedInRound.put(file.name(), round);
                due.add(file);
            }
        }
        return due.parallelStream().filter(file -> isDamaged(file, check)).toList();
    }

    private static boolean isDamaged(CachedFile file, Consumer<CachedFile> check) {
        try {
            check.accept(file);
            return false;
        } catch (MissingDataException e) {
            return true;
        }
    }
}
