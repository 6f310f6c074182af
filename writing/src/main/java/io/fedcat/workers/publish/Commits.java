package io.fedcat.workers.publish;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.change.AddFields;
import io.fedcat.model.change.AddLanes;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Edit;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Table;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.turn.Turn;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The commits that a publisher makes under one claim. Those that return a boolean say whether they were saved. */
record Commits(Turn turn, String source) {
    private static final Set<ErrorCode> LASTING_REFUSALS = Set.of(ErrorCode.SOURCE_EXISTS, ErrorCode.WRONG_LOG);

    boolean publish(Table table, List<LaneRange> ranges, @Nullable String identity, Optional<Edit> killing) {
        long records = Growth.positions(ranges);
        String what = records + " positions";
        turn.report(Step.STAGED, records, what);
        Publish publish =
                new Publish(table.name(), source, turn.token(), table.schema().id(), ranges, identity);
        List<Change> changes = new ArrayList<>(List.of(publish));
        killing.ifPresent(changes::add);
        return isSaved(turn.commit(table, changes, Step.PUBLISHED, records, what));
    }

    /** In a commit of its own, so that the other lanes go on even if this publisher may not alter the table. */
    boolean addLanes(Table table, int added) {
        AddLanes more = new AddLanes(
                table.name(),
                table.schema().id(),
                source,
                table.source(source).lanes().count(),
                LaneVector.zeros(added));
        return isSaved(turn.commit(List.of(more), 0, added + " new lanes"));
    }

    /** The schema has changed afterwards, by this commit or by another. */
    void addColumns(AddFields change) {
        Optional<Problem> refusal =
                turn.commit(List.of(change), 0, "columns for " + change.fields().size() + " new fields");
        if (refusal.isPresent() && refusal.get().code() != ErrorCode.SCHEMA_CHANGED) {
            throw new StoreException("'%s' waits for new columns: %s"
                    .formatted(source, refusal.get().message()));
        }
    }

    /** Most refusals are lost races, which the next round mends. One that is about the log itself needs an operator. */
    static boolean isSaved(Optional<Problem> refusal) {
        if (refusal.isPresent() && LASTING_REFUSALS.contains(refusal.get().code())) {
            throw new CatalogException(refusal.get());
        }
        return refusal.isEmpty();
    }
}
