package io.fedcat.stores.iceberg;

import io.fedcat.data.util.Futures;
import io.fedcat.model.claim.FileToken;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.parquet.Copy;
import io.fedcat.stores.parquet.Copy.Stored;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Keeps one table's {@linkplain Copy copies} of one kind. They lie in the cache, under the version of the table's schema, so all
 * fronts and all cuts of that schema share them. One thread at a time may call it.
 */
public final class Copies {
    private static final Pattern DIGEST = Pattern.compile("_([\\p{XDigit}-]{36})\\.[^/]*$");

    /** In the name of a copy of one of fedcat's own files, before the stem of that. A purge deletes it with its original. */
    private static final String OF = ".of.";

    private static final int LONGEST_STEM = 80;

    private final int checkedAtOnce;
    private final Duration betweenChecks;
    private final Executor writers;
    private final Set<String> damaged = new HashSet<>();
    private long checks;
    private long checkedAt;

    /** Copies are checked in turn, so many at a call, and no more often than this. */
    public Copies(int checkedAtOnce, Duration betweenChecks, Executor writers) {
        this.writers = writers;
        this.checkedAtOnce = checkedAtOnce;
        this.betweenChecks = betweenChecks;
        this.checkedAt = System.nanoTime() - betweenChecks.toNanos();
    }

    /**
     * Where each copy is, by its digest. It writes those that are missing, unfinished or damaged.
     *
     * @param present the lengths of the schema's copies, by their paths
     * @param attached the locations of those originals that are an attached table's
     */
    public Map<UUID, Stored> of(
            List<? extends Copy> copies,
            Map<String, Long> present,
            Set<String> attached,
            IcebergStore home,
            long schemaId) {
        damaged.retainAll(present.keySet());
        Map<String, Copy> wanted = copies.stream()
                .collect(Collectors.toMap(copy -> copy.digest().toString(), Function.identity(), (one, same) -> one));
        Map<UUID, Stored> stored = new HashMap<>();
        present.forEach((path, bytes) -> {
            Matcher digest = DIGEST.matcher(path);
            Copy copy = digest.find() ? wanted.get(digest.group(1)) : null;
            if (copy != null
                    && !damaged.contains(path)
                    && !isMisnamed(path, copy, attached)
                    && copy.isWhole(new Stored(path, bytes))) {
                stored.putIfAbsent(copy.digest(), new Stored(path, bytes));
            }
        });
        if (!stored.isEmpty() && System.nanoTime() - checkedAt >= betweenChecks.toNanos()) {
            checkSome(copies, stored, home);
            checkedAt = System.nanoTime();
        }
        Map<UUID, Stored> all = new ConcurrentHashMap<>(stored);
        Futures.map(
                writers,
                wanted.values().stream()
                        .filter(copy -> !stored.containsKey(copy.digest()))
                        .toList(),
                copy -> all.put(
                        copy.digest(),
                        copy.writeTo(
                                home.io(),
                                home.icebergCache().newRenumbered(schemaId, suffixOf(copy, attached, home)))));
        return all;
    }

    /** Of the copies at some paths. */
    public static Set<UUID> digestsIn(Set<String> paths) {
        return paths.stream()
                .flatMap(path -> DIGEST.matcher(path).results())
                .map(digest -> digest.group(1))
                .filter(digest -> digest.matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}"))
                .map(UUID::fromString)
                .collect(Collectors.toSet());
    }

    /** The start of a file's name, up to the first dot. No other file of fedcat's has the same. */
    static String stemOf(String path) {
        String stem = Layout.nameOf(path).split("\\.", 2)[0];
        return stem.substring(0, Math.min(stem.length(), LONGEST_STEM));
    }

    /** Empty unless the name is that of a copy of one of fedcat's own files. */
    static Optional<String> stemOfOriginal(String name) {
        int at = name.indexOf(OF);
        return at < 0 ? Optional.empty() : Optional.of(stemOf(name.substring(at + OF.length())));
    }

    /** An earlier release went by the original's name, and a purge would delete such a copy. */
    private static boolean isMisnamed(String path, Copy copy, Set<String> attached) {
        return attached.contains(copy.location())
                && stemOfOriginal(Layout.nameOf(path)).isPresent();
    }

    private static String suffixOf(Copy copy, Set<String> attached, IcebergStore home) {
        boolean isOwn = !attached.contains(copy.location())
                && (copy.location().startsWith(home.layout().home() + "/")
                        || FileToken.of(Layout.nameOf(copy.location())).isPresent());
        return "_" + copy.digest() + (isOwn ? OF + stemOf(copy.location()) : "");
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
