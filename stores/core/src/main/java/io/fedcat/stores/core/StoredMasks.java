package io.fedcat.stores.core;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Projection;
import io.fedcat.data.util.SharedReads;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.dead.SettledDeaths;
import io.fedcat.stores.dead.SettledDeaths.InFile;
import io.fedcat.stores.location.Tenancy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Settles in which file of a snapshot each dead row lies, once for all processes. An editor stores where the rows were that it killed,
 * and a folder what holds for each snapshot. A reader puts those together with what it knows, and searches only for the rest.
 * It is safe for any number of threads.
 */
public final class StoredMasks {
    /** The present one, a folder's next one, and one that is pinned. */
    private static final int SNAPSHOTS_KEPT = 3;

    /** A folder takes them in within seconds. */
    private static final int MOST_EDITS_STORED = 16;

    private static final Duration BETWEEN_READS = Duration.ofSeconds(5);

    /**
     * @param stored the origins that the snapshot's stored masks were last seen to settle
     * @param readAtNanos when those were last looked for
     */
    private record Known(
            SettledDeaths settled, DeadSet stored, @Nullable Long readAtNanos) {
        Known with(SettledDeaths more) {
            return new Known(more, stored, readAtNanos);
        }
    }

    private final Stores stores;
    private final DeadRows deadRows;
    private final SharedReads<Object, List<SettledDeaths>> reads = new SharedReads<>();

    /** The snapshot that was last asked about comes first. */
    private final Cache<Tenancy, List<Known>> memory = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 8)
            .<Tenancy, List<Known>>weigher((store, all) -> DeadRows.weightOf(
                    all.stream().mapToLong(one -> one.settled.heapBytes()).sum()))
            .expireAfterAccess(Duration.ofDays(1))
            .executor(Runnable::run)
            .build();

    StoredMasks(Stores stores, DeadRows deadRows) {
        this.stores = stores;
        this.deadRows = deadRows;
    }

    /** A search for the deaths of one file store that nobody has settled. One thread at a time may use it. */
    public final class Settling {
        private OriginSearch search = new OriginSearch(DeadSet.NONE);
        private @Nullable Tenancy store;

        private Settling() {}

        /**
         * Goes on in a cut's snapshot, and stores the masks. Returns whether all of the cut's deaths are settled.
         *
         * @param goesOn is asked between reads
         */
        public boolean advance(Table table, Source source, BooleanSupplier goesOn) {
            if (source.files().snapshot() == null || table.edits().deadOrigins() == 0) {
                return true;
            }
            DeadSet dead = deadRows.of(table);
            SettledDeaths settled = withLoose(table, source, atHand(table, source));
            DeadSet open = dead.minus(settled.all());
            if (search.hasEnded()
                    || !search.wanted().hasAnyOf(open)
                    || !Tenancy.of(table, source).equals(store)) {
                search = new OriginSearch(open);
                store = Tenancy.of(table, source);
            }
            try {
                settled = search(table, source, settled, search, goesOn);
            } catch (RuntimeException e) {
                // What it had found is lost with it.
                search = new OriginSearch(DeadSet.NONE);
                throw e;
            }
            store(table, source, settled);
            return dead.minus(settled.all()).isEmpty();
        }
    }

    public Settling settling() {
        return new Settling();
    }

    /** Stores the masks of a snapshot that is about to replace the source's, so that no reader meets it without them. It searches no old file. */
    public void carry(Table table, Source source, Snapshot next) {
        if (table.edits().deadOrigins() == 0) {
            // A bad record that is set aside later, and never reaches a file, need then not be looked for.
            remember(table, source, SettledDeaths.none(table, source.name(), next));
        } else if (source.files().snapshot() != null) {
            SettledDeaths settled = atHand(table, source).about(deadRows.of(table));
            store(table, source, moved(table, source, settled, next));
        }
    }

    /**
     * Notes where the rows are that a statement is about to kill, for {@link #ofEdit}.
     *
     * @param read all of the source's files that the statement may have taken them from
     */
    public void noteKilled(Table table, Source source, DeadSet killed, Stream<DataFile> read, BooleanSupplier goesOn) {
        SettledDeaths inLogs =
                SettledDeaths.none(table, source.name(), snapshotOf(source)).withUnmoved(killed);
        OriginSearch search = new OriginSearch(killed.minus(inLogs.all()));
        Set<String> loose = search.wanted().isEmpty() ? Set.of() : loosePaths(table, source);
        remember(
                table,
                source,
                search.settle(
                        inLogs,
                        read.filter(file -> !loose.contains(file.path())).iterator(),
                        deadRows.originsIn(table, source),
                        goesOn));
    }

    /** What to store beside a dead file with these new origins, the newest first. It is empty if this process has not noted where they are. */
    public List<SettledDeaths> ofEdit(Table table, DeadSet killed, List<DeadFile> absorbed) {
        List<SettledDeaths> all = new ArrayList<>();
        for (Source source : table.sources()) {
            if (source.kind() == SourceKind.FILES && !source.showsAttachedTable()) {
                recall(table, source).stream()
                        .map(known -> known.settled)
                        .filter(settled -> settled.all().hasAnyOf(killed))
                        .forEach(settled -> all.add(settled.about(killed)));
            }
        }
        for (int i = absorbed.size() - 1; i >= 0 && !all.isEmpty() && all.size() < MOST_EDITS_STORED; i--) {
            all.addAll(storedFor(table, absorbed.get(i)));
        }
        return all.stream().limit(MOST_EDITS_STORED).toList();
    }

    /** Whether a file of the source's snapshot has a dead row. It searches only until it has found one. */
    public boolean hasAnyDead(Table table, Source source, Runnable onProgress) {
        DeadSet dead = deadRows.of(table);
        Predicate<SettledDeaths> hasOne = settled -> settled.files().values().stream()
                .anyMatch(some -> some.origins().hasAnyOf(dead));
        if (dead.isEmpty()) {
            return false;
        }
        SettledDeaths settled = withLoose(table, source, atHand(table, source));
        OriginSearch search = new OriginSearch(dead.minus(settled.all()));
        long wanted = search.wanted().size();
        return hasOne.test(settled)
                || hasOne.test(search(table, source, settled, search, () -> {
                    onProgress.run();
                    return search.wanted().size() == wanted;
                }));
    }

    /**
     * Settles all of a cut's deaths. It may know of others too. The source must have a snapshot.
     *
     * @param onProgress is told of each step of a long search
     */
    public SettledDeaths all(Table table, Source source, Runnable onProgress) {
        SettledDeaths settled = withLoose(table, source, atHand(table, source));
        return search(
                table, source, settled, new OriginSearch(deadRows.of(table).minus(settled.all())), () -> {
                    onProgress.run();
                    return true;
                });
    }

    /** What is known or stored. It reads no origins but those of files that are new since an editor or this process last looked. */
    SettledDeaths atHand(Table table, Source source) {
        Snapshot snapshot = snapshotOf(source);
        List<Known> recalled = recall(table, source);
        Known before = recalled.stream()
                .filter(known -> known.settled.snapshot().equals(snapshot))
                .findAny()
                .orElseGet(() -> new Known(SettledDeaths.none(table, source.name(), snapshot), DeadSet.NONE, null));
        DeadSet open = deadRows.of(table).minus(before.settled.all());
        if (open.isEmpty()) {
            return before.settled;
        }
        Known known = before.with(before.settled.withUnmoved(open));
        if (known.readAtNanos == null) {
            known = withStored(table, source, known, open);
        }
        List<DeadFile> files = table.edits().ofOrigins();
        for (int i = files.size() - 1;
                i >= 0 && !open.minus(known.settled.all()).isEmpty();
                i--) {
            known = known.with(taking(table, source, known.settled, storedFor(table, files.get(i)), open));
        }
        known = known.with(taking(
                table,
                source,
                known.settled,
                recalled.stream().map(Known::settled).toList(),
                open));
        if (known.readAtNanos != null && System.nanoTime() - known.readAtNanos > BETWEEN_READS.toNanos()) {
            known = withStored(table, source, known, open);
        }
        remember(table, source, known, before.settled);
        return known.settled;
    }

    /** The files of the source's manifests that no snapshot has taken in. */
    List<DataFile> looseFiles(Table table, Source source) {
        Projection none = Projection.of(table, source, List.of());
        FileBounds loose = new FileBounds(null, source.files().manifests());
        try (Stream<DataFile> files = stores.files(table, source).plan(loose, none, none, any -> true)) {
            return files.toList();
        }
    }

    Set<String> loosePaths(Table table, Source source) {
        return looseFiles(table, source).stream().map(DataFile::path).collect(Collectors.toSet());
    }

    private Known withStored(Table table, Source source, Known known, DeadSet wanted) {
        if (wanted.minus(known.settled.all()).isEmpty()) {
            return known;
        }
        Snapshot snapshot = snapshotOf(source);
        List<SettledDeaths> stored = reads.get(
                List.of(Tenancy.of(table, source), snapshot),
                () -> stores.files(table, source).maskFiles().of(snapshot));
        return new Known(
                taking(table, source, known.settled, stored, wanted),
                DeadSet.union(stored.stream().map(SettledDeaths::all).toList()),
                System.nanoTime());
    }

    /** Adds what others say of those wanted origins that are not settled, even if they are of other snapshots. */
    private SettledDeaths taking(
            Table table, Source source, SettledDeaths known, List<SettledDeaths> others, DeadSet wanted) {
        SettledDeaths more = known;
        for (SettledDeaths other : others) {
            DeadSet open = wanted.minus(more.all());
            if (!open.isEmpty() && other.source().equals(source.name())) {
                try {
                    more = more.plus(moved(table, source, other.about(open).withUnmoved(open), known.snapshot()));
                } catch (StoreException collectedSince) {
                    // Any other cause also fails the search that follows.
                    forget(table, source, other);
                }
            }
        }
        return more;
    }

    private void forget(Table table, Source source, SettledDeaths settled) {
        memory.asMap()
                .computeIfPresent(
                        Tenancy.of(table, source),
                        (store, all) -> all.stream()
                                .filter(known -> !isSame(known.settled, settled))
                                .toList());
    }

    /** The same origins in another snapshot. It reads only the manifests that the two do not share. */
    private SettledDeaths moved(Table table, Source source, SettledDeaths settled, Snapshot to) {
        if (settled.snapshot().equals(to)) {
            return settled;
        }
        SettledDeaths none = SettledDeaths.none(table, source.name(), to);
        if (settled.all().isEmpty()) {
            return none;
        }
        FileStore.Difference difference =
                stores.files(table, source).difference(settled.snapshot(), to, Projection.of(table, source, List.of()));
        List<InFile> kept = settled.filesBut(difference.removed());
        DeadSet homeless = settled.all().minus(SettledDeaths.originsIn(kept));
        SettledDeaths rest = none.with(kept, DeadSet.NONE).withUnmoved(homeless);
        return new OriginSearch(homeless.minus(rest.all()))
                .settle(rest, difference.added().iterator(), deadRows.originsIn(table, source), () -> true);
    }

    private SettledDeaths withLoose(Table table, Source source, SettledDeaths settled) {
        DeadSet open = deadRows.of(table).minus(settled.all());
        if (open.isEmpty()) {
            return settled;
        }
        List<InFile> found = new OriginSearch(open)
                .in(looseFiles(table, source).iterator(), deadRows.originsIn(table, source), () -> true);
        return settled.with(List.of(), SettledDeaths.originsIn(found));
    }

    private SettledDeaths search(
            Table table, Source source, SettledDeaths known, OriginSearch search, BooleanSupplier goesOn) {
        SettledDeaths settled = known;
        if (!search.wanted().isEmpty()) {
            Projection none = Projection.of(table, source, List.of());
            try (Stream<DataFile> suspects = stores.files(table, source)
                    .plan(new FileBounds(known.snapshot(), List.of()), none, none, search.wanted()::mayBeIn)) {
                settled = search.settle(known, suspects.iterator(), deadRows.originsIn(table, source), goesOn);
            }
        }
        remember(table, source, settled);
        return settled;
    }

    private void store(Table table, Source source, SettledDeaths settled) {
        boolean isStored = recall(table, source).stream()
                .anyMatch(known -> known.settled.snapshot().equals(settled.snapshot())
                        && settled.all().minus(known.stored).isEmpty());
        if (!isStored) {
            stores.files(table, source).maskFiles().write(settled);
        }
        remember(table, source, new Known(settled, settled.all(), System.nanoTime()), null);
    }

    private List<SettledDeaths> storedFor(Table table, DeadFile file) {
        return file.hasMasks() ? deadRows.masksBeside(table, file) : List.of();
    }

    private List<Known> recall(Table table, Source source) {
        return Objects.requireNonNullElse(memory.getIfPresent(Tenancy.of(table, source)), List.of());
    }

    private void remember(Table table, Source source, SettledDeaths settled) {
        if (recall(table, source).stream().noneMatch(known -> isSame(known.settled, settled))) {
            remember(table, source, new Known(settled, DeadSet.NONE, null), null);
        }
    }

    /** @param base what it was made from, and so includes. What other threads have found meanwhile is kept. */
    private void remember(Table table, Source source, Known learnt, @Nullable SettledDeaths base) {
        memory.asMap().compute(Tenancy.of(table, source), (store, before) -> {
            List<Known> all = new ArrayList<>(List.of(learnt));
            for (Known other : before == null ? List.<Known>of() : before) {
                if (!other.settled.snapshot().equals(learnt.settled.snapshot())) {
                    all.add(other);
                } else {
                    DeadSet lacking = isSame(other.settled, base)
                            ? DeadSet.NONE
                            : other.settled.all().minus(learnt.settled.all());
                    SettledDeaths both =
                            lacking.isEmpty() ? learnt.settled : learnt.settled.plus(other.settled.about(lacking));
                    all.set(0, (learnt.readAtNanos == null ? other : learnt).with(both));
                }
            }
            return List.copyOf(all.subList(0, Math.min(all.size(), SNAPSHOTS_KEPT)));
        });
    }

    @SuppressWarnings("ReferenceEquality") // It spares comparing the contents.
    private static boolean isSame(SettledDeaths one, @Nullable SettledDeaths other) {
        return one == other;
    }

    private static Snapshot snapshotOf(Source source) {
        return Objects.requireNonNull(source.files().snapshot());
    }
}
