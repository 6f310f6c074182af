package io.fedcat.engines.splits;

import io.fedcat.data.file.DataFile;
import io.fedcat.model.change.LaneRange;
import io.fedcat.stores.cached.Sieve;
import java.util.List;

/**
 * A piece of a table that one thread can read, with no help from the catalog. Every row of a cut is in exactly one of
 * its splits.
 */
public sealed interface Split {
    /** The name of the source that holds it. */
    String source();

    /** How many rows it has at most. A lane's positions may have lost their rows to corrections. */
    long mostRows();

    /** Positions of a log, or of a row store as of a revision. */
    record OfLane(String source, LaneRange range) implements Split {
        @Override
        public long mostRows() {
            return range.length();
        }

        @Override
        public String toString() {
            return "positions [%d, %d) of lane %d of '%s'".formatted(range.from(), range.to(), range.lane(), source);
        }
    }

    /** The newest positions of many lanes of a log, which are cheaper to fetch together. */
    record OfLanes(String source, List<LaneRange> ranges) implements Split {
        public OfLanes {
            ranges = List.copyOf(ranges);
        }

        @Override
        public long mostRows() {
            return ranges.stream().mapToLong(LaneRange::length).sum();
        }

        @Override
        public String toString() {
            return "%d short ranges of '%s'".formatted(ranges.size(), source);
        }
    }

    /**
     * Positions of a log or a row store whose rows are in a file of the table's cache. If the file is gone or damaged, they are
     * read from the store.
     *
     * @param whole whether the file has no other rows, but for those that the sieve hides
     */
    record OfCache(String source, DataFile file, List<LaneRange> ranges, boolean whole, Sieve sieve) implements Split {
        public OfCache {
            ranges = List.copyOf(ranges);
        }

        @Override
        public long mostRows() {
            return Math.min(file.rows(), sieve.countIn(ranges));
        }

        @Override
        public String toString() {
            return "the cached file %s of '%s'".formatted(file.path(), source);
        }
    }

    /** One file of a file store. */
    record OfFile(String source, DataFile file) implements Split {
        @Override
        public long mostRows() {
            return file.rows();
        }

        @Override
        public String toString() {
            return "the file %s of '%s'".formatted(file.path(), source);
        }
    }
}
