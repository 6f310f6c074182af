package io.fedcat.stores.core.cache;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Source;
import io.fedcat.stores.cached.Chunk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * The vouched files that last covered each source. Finding newer ones on an object store takes two requests in turn, and a few rows are
 * sooner read from their own store. It is safe for any number of threads.
 */
final class LastCovers {
    static final long FEW_ROWS = 4_096;

    /** Without a prefetcher, some query must look for newer files. */
    private static final Duration USABLE_FOR = Duration.ofSeconds(2);

    /** @param lacking how many positions it left out */
    private record Last(long version, LaneBounds shown, List<Chunk> chunks, long lacking, long atNanos) {}

    private final Map<String, Last> bySource = new ConcurrentHashMap<>();

    static long lackingIn(SourceCover cover) {
        return cover.gaps().stream().mapToLong(LaneRange::length).sum();
    }

    /** @param version of the cut */
    void note(long version, SourceCover cover) {
        Last now =
                new Last(version, cover.source().lanes(), cover.chunks().toList(), lackingIn(cover), System.nanoTime());
        bySource.merge(cover.source().name(), now, (before, same) -> before.version > version ? before : now);
    }

    /** The files, if they seem to lack only a few of a source's rows. */
    Optional<List<Chunk>> nearly(Source source) {
        return Optional.ofNullable(bySource.get(source.name()))
                .filter(last -> System.nanoTime() - last.atNanos < USABLE_FOR.toNanos()
                        && !last.chunks.isEmpty()
                        && last.shown.count() == source.lanes().count()
                        && last.lacking + added(last.shown, source.lanes()) <= FEW_ROWS)
                .map(Last::chunks);
    }

    Optional<LaneBounds> shownThen(Source source) {
        return Optional.ofNullable(bySource.get(source.name())).map(Last::shown);
    }

    private static long added(LaneBounds then, LaneBounds now) {
        return IntStream.range(0, now.count())
                .mapToLong(lane -> Math.min(
                        FEW_ROWS + 1,
                        Math.max(0, now.end().get(lane) - then.end().get(lane))))
                .sum();
    }
}
