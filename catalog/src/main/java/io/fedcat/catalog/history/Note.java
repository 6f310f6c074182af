package io.fedcat.catalog.history;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.report.History;
import java.util.List;

/** What history says of one change. The two commonest keep only their facts, and are put into words if anyone asks. */
public sealed interface Note {
    History.Note report();

    record Worded(History.Note report) implements Note {}

    record Published(long token, Stretch rows) implements Note {
        @Override
        public History.Note report() {
            return new History.Note("publish", token, rows.toString());
        }
    }

    /** A hand-off to a file store. */
    record Filed(long token, Stretch rows, String files, long count) implements Note {
        @Override
        public History.Note report() {
            return new History.Note("hand_off", token, rows + " to " + files + ", " + Summaries.count(count, "row"));
        }
    }

    /** The first of a change's ranges, and how many others it had. */
    record Stretch(String source, long lane, long from, long length, long others) {
        public static Stretch of(String source, List<LaneRange> ranges) {
            LaneRange first = ranges.get(0);
            return new Stretch(source, first.lane(), first.from(), first.to() - first.from(), ranges.size() - 1);
        }

        @Override
        public String toString() {
            return source + " lane " + lane + " [" + from + ", " + (from + length) + ")" + Summaries.andMore(others);
        }
    }
}
