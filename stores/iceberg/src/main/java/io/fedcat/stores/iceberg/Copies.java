package io.fedcat.stores.iceberg;

import io.fedcat.stores.iceberg.parquet.Copy;
import io.fedcat.stores.iceberg.parquet.Copy.Stored;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Keeps one table's {@linkplain Copy copies} of one kind. They lie in the cache, under the version of the table's schema, so all
 * fronts and all cuts of that schema share them. One thread at a time may call it.
 */
final class Copies {
    private static final Pattern DIGEST = Pattern.compile("_([\\p{XDigit}-]{36})\\.[^/]*$");

    private final int checkedAtOnce;
    private final Duration betweenChecks;
    private final Set<String> damaged = new HashSet<>();
    private long checks;
    private long checkedAt;

    /** Copies are checked in turn, so many at a call, and no more often than this. */
    Copies(int checkedAtOnce, Duration betweenChecks) {
        this.checkedAtOnce = checkedAtOnce;
        this.betweenChecks = betweenChecks;
        this.checkedAt = System.nanoTime() - betweenChecks.toNanos();
    }

    /**
     * Where each copy is, by its digest. It writes those that are missing, unfinished or damaged.
     *
     * @param present the lengths of the schema's copies, by their paths
     */
    Map<UUID, Stored> of(List<? extends Copy> copies, Map<String, Long> present, IcebergStore home, long schemaId) {
        damaged.retainAll(present.keySet());
        Map<String, Copy> wanted = copies.stream()
                .collect(Collectors.toMap(copy -> copy.digest().toString(), Function.identity(), (one, same) -> one));
        Map<UUID, Stored> stored = new HashMap<>();
        present.forEach((path, bytes) -> {
            Matcher digest = DIGEST.matcher(path);
            Copy copy = digest.find() ? wanted.get(digest.group(1)) : null;
            if (copy != null && !damaged.contains(path) && copy.isWhole(new Stored(path, bytes))) {
                stored.putIfAbsent(copy.digest(), new Stored(path, bytes));
            }
        });
        if (!stored.isEmpty() && System.nanoTime() - checkedAt >= betweenChecks.toNanos()) {
            checkSome(copies, stored, home);
            checkedAt = System.nanoTime();
        }
        Map<UUID, Stored> all = new HashMap<>(stored);
        wanted.values().stream()
                .filter(copy -> !stored.containsKey(copy.digest()))
                .forEach(copy -> all.put(
                        copy.digest(),
                        copy.writeTo(home.io(), home.icebergCache().newRenumbered(schemaId, "_" + copy.digest()))));
        return all;
    }

    private void checkSome(List<? extends Copy> copies, Map<UUID, Stored> stored, IcebergStore home) {
        for (int i = 0; i < Math.min(checkedAtOnce, copies.size()); i++) {
            long round = checks / copies.size();
            Copy copy = copies.get((int) (checks++ % copies.size()));
            Stored found = stored.get(copy.digest());
            if (found != null && !copy.isIntact(home.io().newInputFile(found.path()), round)) {
                damaged.add(found.path());
                stored.remove(copy.digest());
            }
        }
    }
}
