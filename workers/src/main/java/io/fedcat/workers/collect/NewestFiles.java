package io.fedcat.workers.collect;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.OriginColumns;
import io.fedcat.data.row.Projection;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.workers.turn.ConfirmedRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The files of a cut that may hold some origins, about the newest first. It reads no more manifests than are needed for those that are taken. */
final class NewestFiles {
    record File(Source source, DataFile data) {
        long token() {
            return Snapshot.tokenIn(data.path());
        }
    }

    private record Unread(Source source, Iterator<List<DataFile>> manifests) {}

    private final Predicate<DataFile> isWanted;
    private final Deque<Unread> unread = new ArrayDeque<>();
    private final PriorityQueue<File> listed =
            new PriorityQueue<>(Comparator.comparingLong(File::token).reversed());

    NewestFiles(Stores stores, Table table, Predicate<DataFile> isWanted) {
        this.isWanted = isWanted;
        for (Source source : ConfirmedRows.ownFileStores(table)) {
            Projection origins = Projection.of(table, source, OriginColumns.ALL);
            unread.add(new Unread(source, stores.files(table, source).newestFirst(source.files(), origins)));
        }
    }

    /**
     * Whether the bounds of a file's origins leave room for one in some ranges.
     *
     * @param source null for any
     */
    static Predicate<DataFile> mayHold(@Nullable String source, List<LaneRange> ranges) {
        long from = ranges.stream().mapToLong(LaneRange::from).min().orElse(Long.MAX_VALUE);
        long to = ranges.stream().mapToLong(LaneRange::to).max().orElse(0);
        return file -> overlaps(file.rangeOf(DataFile.ORIGIN_POSITION), from, to - 1)
                && (source == null || overlaps(file.rangeOf(DataFile.ORIGIN_SOURCE), source, source));
    }

    private static boolean overlaps(DataFile.@Nullable Range range, Object least, Object most) {
        return range == null
                || (DataFile.Range.compare(range.least(), most) <= 0
                        && DataFile.Range.compare(least, range.most()) <= 0);
    }

    boolean isEmpty() {
        while (listed.isEmpty() && !unread.isEmpty()) {
            Unread store = unread.remove();
            if (store.manifests().hasNext()) {
                store.manifests().next().stream()
                        .filter(isWanted)
                        .forEach(file -> listed.add(new File(store.source(), file)));
                unread.add(store);
            }
        }
        return listed.isEmpty();
    }

    /** There must be one. */
    File peek() {
        return listed.element();
    }

    /** There must be one. */
    File take() {
        return listed.remove();
    }

    /** As few as have so many rows together, or all. */
    List<File> take(long rows) {
        List<File> taken = new ArrayList<>();
        for (long left = rows; left > 0 && !isEmpty(); ) {
            left -= peek().data().rows();
            taken.add(take());
        }
        return taken;
    }
}
