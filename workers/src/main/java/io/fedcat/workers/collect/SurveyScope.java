package io.fedcat.workers.collect;

import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.location.Tenancy;
import io.fedcat.workers.turn.ConfirmedRows;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Which of a large table's files a round looks at. What it frees was let go since the last round that freed all it could. So it relies
 * only on the files that were committed after that round's horizon, and checks each of those again. All files are listed at first, and then hourly.
 */
public final class SurveyScope {
    private static final Duration LIST_EVERY = Duration.ofHours(1);

    /** One request lists them, so looking for each new one would save nothing. */
    private static final long FEW_FILES = 500;

    private final Duration listEvery;
    private final long fewFiles;

    /** By source, the tokens of the files on which no later freeing relies. */
    private final Map<String, LongPredicate> settled = new HashMap<>();

    private final Set<String> large = new HashSet<>();
    private List<Object> places = List.of();
    private long listedAtNanos = System.nanoTime();
    private boolean isDue;

    /**
     * @param listEvery how often all files are listed. Only that finds a lost old file, or one whose writer died before it wrote a manifest.
     * @param fewFiles a store with no more is listed in each round
     */
    public SurveyScope(Duration listEvery, long fewFiles) {
        this.listEvery = listEvery;
        this.fewFiles = fewFiles;
    }

    public static SurveyScope usual() {
        return new SurveyScope(LIST_EVERY, FEW_FILES);
    }

    public static SurveyScope whole() {
        return new SurveyScope(Duration.ZERO, Long.MAX_VALUE);
    }

    void beginRound(Table table) {
        List<Object> now = List.of(
                table.id(),
                table.restoredAt(),
                table.sources().stream()
                        .map(source -> List.of(source.name(), source.kind(), source.location()))
                        .toList());
        if (!now.equals(places)) {
            places = now;
            settled.clear();
        }
        isDue = System.nanoTime() - listedAtNanos >= listEvery.toNanos();
    }

    /** Whether this round lists all the files of a source. */
    boolean isWhole(Source files) {
        return isDue || !large.contains(files.name()) || !settled.containsKey(files.name());
    }

    void requireFiles(FileStore store, Source files) {
        long count = isWhole(files)
                ? store.requireAllFiles(files.files())
                : store.requireFilesBut(files.files(), Objects.requireNonNull(settled.get(files.name())));
        if (count > fewFiles) {
            large.add(files.name());
        } else {
            large.remove(files.name());
        }
    }

    /** The survey has passed, and the orphans that may go are gone. */
    void noteListed() {
        if (isDue) {
            listedAtNanos = System.nanoTime();
        }
    }

    /** All that the retention lets go has been freed. */
    void settle(Table table, Retention retention) {
        for (Source files : ConfirmedRows.ownFileStores(table)) {
            // Each commit after the horizon has left a manifest or a snapshot with its token, or that token is still
            // live.
            long first = Tenancy.of(table, files).retainedBy(retention).stream()
                    .flatMap(store -> Stream.concat(
                            store.manifests().stream(),
                            store.snapshots().stream().map(Snapshot::metadata)))
                    .mapToLong(Snapshot::tokenIn)
                    .min()
                    .orElse(0);
            Set<Long> live = Set.copyOf(retention.liveTokens());
            settled.put(files.name(), token -> token < first && !live.contains(token));
        }
    }
}
