package io.fedcat.workers.collect;

import static io.fedcat.client.Blocking.await;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.model.Limits;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.report.TableList;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.location.AllowedLocations;
import io.fedcat.stores.location.Location;
import io.fedcat.workers.WorkerContext;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the tables that name a log's identity, although the list of locations gives them no way to that log. The catalog believes
 * any table about its log, and a collector would wait for ever for a hold that such a table cannot post. A list may also leave a real
 * reader out, so the log must never have heard of the table, or its checksums must be another log's.
 */
record FalseSharers(WorkerContext context) {
    /** The retention without them. */
    Retention removeFrom(Retention retention, Source source, LogStore log) {
        String identity = source.lanes().identity();
        Set<String> digests = retention.sharers().stream()
                .filter(sharer -> sharer.identity().equals(identity))
                .map(Retention.Sharer::nameDigest)
                .collect(Collectors.toSet());
        if (identity == null
                || digests.isEmpty()
                || context.stores().allowedLocations().allowsEverything()
                // The search lists all tables, so it is left out while nothing is held up.
                || log.withheld(retention).isEmpty()) {
            return retention;
        }
        AllowedLocations allowed = context.stores().allowedLocations();
        Set<String> strangers = log.holds().strangersAmong(retention.sharers()).stream()
                .map(Retention.Sharer::nameDigest)
                .filter(digests::contains)
                .collect(Collectors.toSet());
        // It stays so for the tables that this process may not see.
        Set<String> falseOnes =
                new HashSet<>(allowed.maySharePlace(context.table(), source.location()) ? Set.of() : strangers);
        TableName after = null;
        for (boolean more = true; more; ) {
            TableList page = await(context.client().tables(null, after, Limits.PAGE_SIZE));
            for (TableList.Entry other : page.tables()) {
                String digest = Retention.Sharer.digestOf(identity, other.name());
                falseOnes.remove(digest);
                if (digests.contains(digest)
                        && hasNoWayTo(source, log, identity, other.name(), strangers.contains(digest))) {
                    falseOnes.add(digest);
                }
                after = other.name();
            }
            more = page.more();
        }
        return retention.withSharers(retention.sharers().stream()
                .filter(sharer -> !falseOnes.contains(sharer.nameDigest()))
                .toList());
    }

    private boolean hasNoWayTo(Source log, LogStore store, String identity, TableName other, boolean isAStranger) {
        AllowedLocations allowed = context.stores().allowedLocations();
        if ((!isAStranger && !allowed.speaksOf(other)) || allowed.allows(other, log.location())) {
            return false;
        }
        Location own = new Location(log.location());
        List<Source> named = sourcesOf(other, identity);
        return !named.isEmpty()
                && named.stream()
                        .noneMatch(theirs -> (!isAStranger && hasRead(store, theirs))
                                || (allowed.allows(other, theirs.location())
                                        && own.mayBeReachedAt(new Location(theirs.location()))));
    }

    private static boolean hasRead(LogStore log, Source theirs) {
        LaneBounds published = theirs.lanes();
        try {
            log.check(new LaneBounds(published.end(), published.end(), published.revision()));
            return IntStream.range(0, published.count())
                    .mapToObj(lane -> LaneRange.shownBy(theirs, lane))
                    .anyMatch(range -> range.to() > 0 && log.isMarked(range));
        } catch (MissingDataException otherRecords) {
            return false;
        }
    }

    /** It is empty if the table has let go of the log since the retention, or may not be read. */
    private List<Source> sourcesOf(TableName table, String identity) {
        try {
            return await(context.client().cut(table)).table().sources().stream()
                    .filter(source -> source.kind() == SourceKind.LOG
                            && identity.equals(source.lanes().identity()))
                    .toList();
        } catch (CatalogException believedForThisRound) {
            return List.of();
        }
    }
}
