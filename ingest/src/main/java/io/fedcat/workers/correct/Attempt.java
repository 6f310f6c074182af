package io.fedcat.workers.correct;

import io.fedcat.data.error.FencedException;
import io.fedcat.data.row.Projection;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Correct;
import io.fedcat.model.error.Problem;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.turn.RowWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;

/** One try at a batch of corrections, under a claim on every lane, so that no row with one of their keys can arrive meanwhile. */
final class Attempt {
    private final RowWriter writer;
    private final KeySearch search;

    /** @param earlier a search from before the claim */
    Attempt(RowWriter writer, KeySearch earlier) {
        if (writer.source().lanes().count()
                != earlier.table().source(writer.source().name()).lanes().count()) {
            throw new FencedException("expected a claim on every lane of '%s'; found that lanes were added since"
                    .formatted(writer.source().name()));
        }
        this.writer = writer;
        this.search = earlier.broughtUpTo(writer);
    }

    /** The lanes that have something to correct, in order. */
    List<Integer> lanes() {
        return search.lanes();
    }

    /**
     * Stages the rows' new values and commits them.
     *
     * @param missed gets the places of the corrections that found no row
     * @param alongside gives, for those, the other changes of the commit
     * @return the refusal, if any
     */
    Optional<Problem> commit(BitSet missed, BiFunction<KeySearch, BitSet, List<Change>> alongside) {
        missed.set(0, search.edits().size());
        List<LaneEdits> edits = search.lanes().stream()
                .map(lane -> LaneEdits.of(writer, search, lane, missed))
                .toList();
        List<Change> others = alongside.apply(search, missed);
        writer.stageEach(
                edits.stream().map(LaneEdits::revision).toList(), Projection.all(writer.table(), writer.source()));
        List<Correct> corrects = edits.stream().map(LaneEdits::change).toList();
        List<Change> changes = new ArrayList<>(corrects);
        changes.addAll(others);
        if (changes.isEmpty()) {
            return Optional.empty();
        }
        long rows =
                corrects.stream().mapToLong(change -> change.positions().size()).sum();
        String what = "corrections to " + rows + " rows";
        writer.turn().report(Step.STAGED, rows, what);
        return writer.turn().commit(changes, rows, what);
    }
}
