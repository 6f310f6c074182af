package io.fedcat.model.retention;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.fedcat.model.table.LaneVector;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table's {@link Retention}, kept up to date from {@link RetentionUpdate}s. A collector that holds it makes the catalog
 * read each commit once, and not at every visit for as long as the commit is retained.
 *
 * <p>An update is dropped only when the horizon has passed all of it. So the total names everything that the catalog's own
 * retention would, and may name more for a while.
 */
public final class IncrementalRetention {
    public static final IncrementalRetention NONE = new IncrementalRetention(List.of(), null);

    /** Newest first. Each slice begins at the version where the next older slice ends. */
    private final List<Retention> slices;

    private final @Nullable PinnedRows pinned;

    private IncrementalRetention(List<Retention> slices, @Nullable PinnedRows pinned) {
        this.pinned = pinned;
        this.slices = slices;
    }

    /** The version from which the next update must begin, or 0 if nothing is known yet. */
    public long version() {
        return slices.isEmpty() ? 0 : slices.get(0).version();
    }

    /** Whether the update leaves no version uncovered. It does not if another catalog has taken this one's address. */
    public boolean accepts(RetentionUpdate update) {
        return update.reachesHorizon()
                || (update.since() == version()
                        && update.recent().catalogId().equals(slices.get(0).catalogId()));
    }

    public IncrementalRetention plus(RetentionUpdate update) {
        if (!accepts(update)) {
            throw new IllegalArgumentException(
                    "Expected an update of the same catalog since version %d; found one since %d."
                            .formatted(version(), update.since()));
        }
        Retention recent = update.recent();
        Stream<Retention> stillNeeded =
                slices.stream().takeWhile(slice -> !update.reachesHorizon() && slice.version() > recent.horizon());
        PinnedRows now = update.pinned();
        return new IncrementalRetention(
                Stream.concat(Stream.of(recent), stillNeeded).toList(),
                now == null || pinned == null ? now : now.completedBy(pinned));
    }

    /** As of the newest update. It is empty if that came from an earlier release. */
    public Optional<PinnedRows> pinned() {
        return Optional.ofNullable(pinned);
    }

    /** What the collector must keep, as of the newest update. There must have been an update. */
    public Retention total() {
        Retention newest = slices.get(0);
        List<Retention.Store> stores = slices.stream()
                .flatMap(slice -> slice.stores().stream())
                .collect(groupingBy(StoreKey::of, LinkedHashMap::new, toList()))
                .values()
                .stream()
                .map(IncrementalRetention::union)
                .toList();
        return new Retention(
                newest.version(),
                newest.horizon(),
                newest.lastToken(),
                newest.liveTokens(),
                stores,
                newest.departed(),
                newest.catalogId(),
                newest.sharers(),
                newest.paused());
    }

    /** @param uses of one store, newest first */
    private static Retention.Store union(List<Retention.Store> uses) {
        Retention.Store newest = uses.get(0);
        return new Retention.Store(
                newest.tableId(),
                newest.source(),
                newest.kind(),
                newest.location(),
                newest.identity(),
                lowest(uses, Retention.Store::start),
                lowest(uses, Retention.Store::revision),
                all(uses, Retention.Store::fields),
                all(uses, Retention.Store::snapshots),
                all(uses, Retention.Store::manifests),
                newest.attachedAt(),
                all(uses, Retention.Store::deadFiles));
    }

    private static LaneVector lowest(List<Retention.Store> uses, Function<Retention.Store, LaneVector> bound) {
        return uses.stream().map(bound).reduce(LaneVector.EMPTY, LaneVector::lowest);
    }

    private static <T> List<T> all(List<Retention.Store> uses, Function<Retention.Store, List<T>> items) {
        return uses.stream()
                .flatMap(use -> items.apply(use).stream())
                .distinct()
                .toList();
    }
}
