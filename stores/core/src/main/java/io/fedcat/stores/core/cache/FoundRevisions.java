package io.fedcat.stores.core.cache;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.cached.CacheCodec;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.Chunk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Follows the {@link RevisionHead}s from a cut back to what its caller has already, and remembers them for a while. It is safe for any thread. */
final class FoundRevisions {
    /** Fewer new rows have no head unless their store is busy. */
    private static final long WORTH_A_REQUEST = 256;

    /** Each head leads to the next, so they are read in turn. A renderer has mostly indexed all but a few. */
    private static final int MOST_REQUESTS = 32;

    private static final int MOST_IN_VAIN = 3;

    /** Most corrections come so soon after their rows. Merging those files would make each cost a larger copy. */
    private static final Duration YOUNG_FOR = Duration.ofSeconds(3);

    private record Revised(String source, long revision) {}

    private record Seen(RevisionHead head, long atNanos) {
        boolean isOlderThan(Duration age) {
            return System.nanoTime() - atNanos > age.toNanos();
        }
    }

    private final Map<Revised, Seen> seen = new ConcurrentHashMap<>();
    private final Set<String> everTried = new HashSet<>();
    private final HeadRequests heads;

    FoundRevisions(HeadRequests heads) {
        this.heads = heads;
    }

    /** The heads of the lanes' last writes between two cuts, for the stores that are busy. It waits for no other caller. */
    Stream<String> headsBetween(Table earlier, Table later) {
        return busySources().stream()
                .flatMap(source -> revisionsOf(later, source).stream()
                        .filter(Predicate.not(revisionsOf(earlier, source)::contains))
                        .limit(MOST_REQUESTS)
                        .map(revision -> RevisionHead.nameOf(source, revision)));
    }

    private static Set<Long> revisionsOf(Table table, String source) {
        return table.find(source).stream()
                .filter(rows -> rows.kind() == SourceKind.ROWS)
                .flatMap(
                        rows -> LongStream.of(rows.lanes().revision().toArray()).boxed())
                .collect(Collectors.toSet());
    }

    /** The segments of the writes between a cut and some chunks of an index. */
    synchronized List<Chunk> follow(CacheDirectory directory, Table table, List<Chunk> indexed) {
        seen.values().removeIf(each -> each.isOlderThan(FoundSegments.REMEMBERED_FOR));
        return table.sources().stream()
                .filter(source -> source.kind() == SourceKind.ROWS)
                .flatMap(rows -> follow(directory, rows, indexed).stream())
                .toList();
    }

    /** As {@link io.fedcat.stores.RowStore#differences}, or empty unless every write between the two has a head that was seen. */
    Optional<List<Long>> differences(String source, LaneRange range, long otherRevision) {
        long earlier = Math.min(range.revision(), otherRevision);
        long revision = Math.max(range.revision(), otherRevision);
        List<Long> positions = new ArrayList<>();
        while (revision > earlier) {
            Seen write = seen.get(new Revised(source, revision));
            RevisionHead.Step step = write == null ? null : write.head.steps().get(range.lane());
            if (step == null || step.base() >= revision) {
                return Optional.empty();
            }
            positions.addAll(step.corrected());
            revision = step.base();
        }
        return revision == earlier
                ? Optional.of(positions.stream()
                        .filter(position -> position >= range.from() && position < range.to())
                        .sorted()
                        .distinct()
                        .toList())
                : Optional.empty();
    }

    Set<String> busySources() {
        return seen.entrySet().stream()
                .filter(each -> !each.getValue().head.steps().isEmpty())
                .map(each -> each.getKey().source)
                .collect(Collectors.toSet());
    }

    boolean hasSeenPatchOf(String source) {
        return seen.entrySet().stream()
                .anyMatch(each -> each.getKey().source.equals(source)
                        && CacheCodec.haveSieves(each.getValue().head.segments()));
    }

    Set<String> youngFiles() {
        return seen.values().stream()
                .filter(each -> !each.isOlderThan(YOUNG_FOR))
                .flatMap(each -> each.head.segments().stream())
                .map(segment -> segment.file().path())
                .collect(Collectors.toSet());
    }

    private List<Chunk> follow(CacheDirectory directory, Source rows, List<Chunk> indexed) {
        LaneBounds shown = rows.lanes();
        long[] ends = shown.start().toArray();
        long[] revisions = new long[shown.count()];
        for (Chunk chunk : indexed) {
            for (LaneRange range :
                    chunk.schema().source().equals(rows.name()) ? chunk.ranges() : List.<LaneRange>of()) {
                if (range.lane() < ends.length) {
                    ends[range.lane()] = Math.max(ends[range.lane()], range.to());
                    revisions[range.lane()] = Math.max(revisions[range.lane()], range.revision());
                }
            }
        }
        double unindexed = IntStream.range(0, ends.length)
                .mapToDouble(lane -> Math.max(0, shown.end().get(lane) - ends[lane]))
                .sum();
        boolean isBusy = busySources().contains(rows.name());
        if (!isBusy
                && !RowSegments.isLarge(rows)
                && unindexed < (everTried.contains(rows.name()) ? WORTH_A_REQUEST : 1)) {
            return List.of();
        }
        everTried.add(rows.name());
        NavigableMap<Long, List<Integer>> lanesByRevision = new TreeMap<>();
        BiConsumer<Integer, Long> goOn = (lane, revision) -> {
            // The index may be of a later cut.
            if (revision > Math.min(revisions[lane], shown.revisionOf(lane))
                    && LaneRange.shownBy(rows, lane).length() > 0) {
                lanesByRevision
                        .computeIfAbsent(revision, none -> new ArrayList<>())
                        .add(lane);
            }
        };
        IntStream.range(0, ends.length)
                .forEach(lane -> goOn.accept(lane, Math.max(revisions[lane], shown.revisionOf(lane))));
        List<Chunk> segments = new ArrayList<>();
        int requests = 0;
        while (!lanesByRevision.isEmpty() && requests < (isBusy ? MOST_REQUESTS : MOST_IN_VAIN)) {
            Map.Entry<Long, List<Integer>> newest = lanesByRevision.pollLastEntry();
            Revised write = new Revised(rows.name(), newest.getKey());
            Seen known = seen.get(write);
            if (known == null) {
                long now = System.nanoTime();
                String name = RevisionHead.nameOf(write.source, write.revision);
                known = new Seen(RevisionHead.read(directory, name, heads.take(directory, name)), now);
                seen.put(write, known);
                requests++;
            }
            isBusy |= !known.head.steps().isEmpty();
            segments.addAll(known.head.segments());
            for (int lane : newest.getValue()) {
                RevisionHead.Step step = known.head.steps().get(lane);
                if (step != null && step.base() < write.revision) {
                    goOn.accept(lane, step.base());
                }
            }
        }
        return segments;
    }
}
