package io.fedcat.workers.collect;

import static io.fedcat.client.Blocking.await;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.hold.FormerLocation;
import io.fedcat.stores.hold.Holder;
import io.fedcat.stores.location.Location;
import io.fedcat.workers.WorkerContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Sees to the holds that no collector would ever move, since their tables do not have the log where they lie. */
final class StrandedHolds {
    private static final Duration BELIEVED_FOR = Duration.ofMinutes(5);

    private final WorkerContext context;

    /** When each table that holds a log back was last found to have it, by the log's location and the table's name. */
    private final Map<List<?>, Long> seenAtNanos = new HashMap<>();

    StrandedHolds(WorkerContext context) {
        this.context = context;
    }

    /**
     * Ends this table's holds at a log's former locations, once no pinned cut reads those.
     *
     * @param leftBy the id of a schema that has none of them. A hold from then on is that of a relocation which leads back.
     */
    void releaseAtFormerLocations(LogStore log, String source, String location, long leftBy, Retention retention) {
        if (!new Location(location).isLocal()) {
            return;
        }
        String place = Retention.Sharer.placeOf(location, context.table());
        FormerLocation.on(log.board(), retention.catalogId(), context.table(), place)
                .forEach((name, former) -> {
                    if (former.schemaId() >= retention.horizon()
                            || has(retention, former.location())
                            || !log.kept().isEmpty()) {
                        return;
                    }
                    try {
                        LogStore old = open(source, former.location(), retention);
                        // Otherwise both locations lead to one log.
                        if (!old.board().read().containsKey(name)) {
                            if (old.board().read().isEmpty() || isReadByAnotherSource(source, retention)) {
                                return;
                            }
                            old.discardKept(former.schemaId());
                            old.holds().releaseForACopy(context.table(), leftBy - 1, List.of(place));
                            former.settleOn(log.board(), place);
                        }
                        log.board().remove(List.of(name));
                    } catch (StoreException perhapsRetired) {
                        // The note stays for a collector that can reach it. Whoever still reads that log is told of the
                        // hold.
                    }
                });
    }

    /** Says, for people, which other tables of the catalog hold a log back without having it. */
    List<String> describe(LogStore log, Source source, LaneVector start, Retention retention) {
        if (log.firstPositions(start.size()).hasReached(start)
                || log.noticeBoard().read().isEmpty()) {
            return List.of();
        }
        seenAtNanos.values().removeIf(seen -> System.nanoTime() - seen > BELIEVED_FOR.toNanos());
        return log.holds().holdersBelow(start).stream()
                .filter(holder -> holder.catalogId().equals(retention.catalogId())
                        && !holder.table().equals(context.table()))
                .map(Holder::table)
                .filter(other -> seenAtNanos.computeIfAbsent(
                                List.of(source.location(), other),
                                unseen -> mayHave(other, source.location()) ? System.nanoTime() : null)
                        == null)
                .map(other ->
                        ("the log is held back by %1$s, which the catalog does not have at this location. If that table is to read it here,"
                                        + " create or relocate it. Otherwise: fedcat table trim %2$s %3$s --release %1$s --yes")
                                .formatted(other, context.table(), source.name()))
                .toList();
    }

    /** Whether a table, or a pinned cut of it, has a log at this location, as far as this process may know. */
    boolean mayHave(TableName table, String location) {
        try {
            return has(await(context.client().retention(table)), location);
        } catch (CatalogException e) {
            return e.code() != ErrorCode.UNKNOWN_TABLE;
        }
    }

    private static boolean has(Retention retention, String location) {
        Location own = new Location(location);
        return Stream.concat(
                        retention.stores().stream().map(Retention.Store::location),
                        retention.departed().stream()
                                .filter(source -> !source.freed())
                                .map(Retention.Departed::location))
                .map(Location::new)
                .anyMatch(own::mayBeSameLog);
    }

    /** A table has one hold on a log, under however many spellings it is attached. */
    private static boolean isReadByAnotherSource(String source, Retention retention) {
        Map<Boolean, Set<Optional<String>>> identities = retention.stores().stream()
                .filter(store -> store.kind() == SourceKind.LOG)
                .collect(Collectors.partitioningBy(
                        store -> store.source().equals(source),
                        Collectors.mapping(store -> Optional.ofNullable(store.identity()), Collectors.toSet())));
        Set<Optional<String>> own = identities.getOrDefault(true, Set.of());
        return identities.getOrDefault(false, Set.of()).stream()
                .anyMatch(other -> own.isEmpty() || other.isEmpty() || own.contains(other));
    }

    private LogStore open(String source, String location, Retention retention) {
        return (LogStore) context.stores()
                .open(
                        retention.catalogId(),
                        context.table(),
                        new Retention.Departed(retention.version(), 0, 0, source, SourceKind.LOG, location));
    }
}
