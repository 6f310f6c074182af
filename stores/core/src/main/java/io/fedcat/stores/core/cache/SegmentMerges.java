package io.fedcat.stores.core.cache;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.table.MovePolicy;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Decides which files of a busy log to merge. Each new file has all the lanes of a stretch of time, and is made of whole files. So its row
 * groups need not be decoded, filters on time rule it out, and a hand-off can take it as it is.
 */
final class SegmentMerges {
    private static final long MOST_POSITIONS = 1 << 21;
    private static final long MOST_BYTES = 64 << 20;
    private static final int FAN_IN = 8;

    /** A mover holds all of such a file's rows in its heap. */
    private static final long MOST_BYTES_FOR_ROW_STORE = 4 << 20;

    /** A row waits for the rest of its file before it moves, so a file has about this part of what one hand-off takes. */
    private static final int FILES_PER_HAND_OFF = 4;

    private SegmentMerges() {}

    /** Below level 13, a mover into a row store takes a few lanes at a time, and would cut through every such file. */
    static boolean suit(Table table, Source source, Supplier<FormatLevel> level) {
        return source.kind() == SourceKind.LOG
                && (!mayFeedRowStore(table, source)
                        || (source.move() != null && level.get().has(FormatLevel.LEVEL_13)));
    }

    private static boolean mayFeedRowStore(Table table, Source log) {
        MovePolicy move = log.move();
        return move == null
                ? table.sources().stream().anyMatch(other -> other.kind() == SourceKind.ROWS)
                : table.source(move.to()).kind() == SourceKind.ROWS;
    }

    static Stream<RenderPlan.Job> of(Table table, SourceCover cover) {
        return mayFeedRowStore(table, cover.source())
                ? of(cover, RenderPlan.MAX_POSITIONS, MOST_BYTES_FOR_ROW_STORE)
                : of(cover, fullSize(cover), MOST_BYTES);
    }

    private static Stream<RenderPlan.Job> of(SourceCover cover, long full, long fullBytes) {
        List<List<SourceCover.Use>> merges = new ArrayList<>();
        List<SourceCover.Use> run = new ArrayList<>();
        double filled = 0;
        for (SourceCover.Use use : TimeOrder.of(cover.uses())) {
            double share = Math.max(
                    (double) use.chunk().positions() / full,
                    (double) use.chunk().file().bytes() / fullBytes);
            if (use.isWhole() && share < 1.0 / 3) {
                run.add(use);
                filled += share;
                if (filled < 2.0 / 3) {
                    continue;
                }
                merges.add(run);
            } else if (run.size() > 1) {
                // No later file will join these.
                merges.add(run);
            }
            run = new ArrayList<>();
            filled = 0;
        }
        merges.add(smallTail(run));
        return merges.stream()
                .filter(uses -> uses.size() > 1)
                .map(uses -> new RenderPlan.Job(
                        uses.stream().map(SourceCover.Use::selection).toList(), List.of(), true));
    }

    /** The log shows between {@code leave} and {@code leave + every} of rows, which tells its rate without a clock. */
    private static long fullSize(SourceCover cover) {
        MovePolicy move = cover.source().move();
        if (move == null) {
            return MOST_POSITIONS;
        }
        double every = (double) move.every().duration().toMillis();
        double shown =
                cover.uses().stream().mapToLong(use -> use.chunk().positions()).sum();
        double handOff =
                shown * every / Math.max(1, (double) move.leave().duration().toMillis() + every / 2);
        return Math.max(RenderPlan.MAX_POSITIONS, Math.min(MOST_POSITIONS, (long) (handOff / FILES_PER_HAND_OFF)));
    }

    /**
     * The newest files, if there are many that are too small to be a good row group. One that is larger than half of the others together
     * stays out, so a row is copied only a few times.
     */
    private static List<SourceCover.Use> smallTail(List<SourceCover.Use> run) {
        int first = run.size();
        long later = 0;
        for (int i = run.size() - 1; i >= 0 && run.get(i).chunk().positions() < RenderPlan.MAX_POSITIONS / 4; i--) {
            long positions = run.get(i).chunk().positions();
            first = positions <= later / 2 ? i : first;
            later += positions;
        }
        return run.size() - first >= FAN_IN ? run.subList(first, run.size()) : List.of();
    }
}
