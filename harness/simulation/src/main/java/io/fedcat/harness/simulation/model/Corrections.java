package io.fedcat.harness.simulation.model;

import io.fedcat.model.change.Correct;
import io.fedcat.model.change.Edit;
import io.fedcat.model.request.Commit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Updates and deletions of different rows. Each takes effect in their writer's one commit, or is missed. */
public final class Corrections implements Write {
    private final List<Cells> edits;
    private final List<Object> writers = new ArrayList<>();
    private final Set<Long> applied = new HashSet<>();
    private boolean committed;

    /** @param edits one without values deletes its row */
    public Corrections(List<Cells> edits) {
        this.edits = List.copyOf(edits);
    }

    public void isWrittenBy(Object process) {
        writers.add(process);
    }

    @Override
    public void explain(Commit commit, @Nullable Object sender, Sighting seen, State next) {
        if (!writers.contains(sender)
                || commit.changes().stream().noneMatch(change -> change instanceof Correct || change instanceof Edit)) {
            return;
        }
        if (committed) {
            throw new Violation("%s has saved its corrections twice".formatted(sender));
        }
        committed = true;
        for (Cells edit : edits) {
            Map<String, Object> found = seen.rows().get(edit.id());
            if (found == null && !seen.isWhole()) {
                next.doubtful().add(edit.id());
            } else if (found == null && edit.values().isEmpty()) {
                Long order = next.orderOf(edit.id());
                if (next.rows().remove(edit.id()) != null) {
                    next.bury(edit.id(), order);
                    applied.add(edit.id());
                }
            } else if (found != null && edit.areShownBy(found) && next.rows().containsKey(edit.id())) {
                Long order = next.orderOf(edit.id());
                next.write(edit, found);
                if (State.rank(next.orderOf(edit.id())) < State.rank(order)) {
                    next.bury(edit.id(), order);
                }
                applied.add(edit.id());
            }
        }
    }

    /** For when their writer has said that all were saved but these. */
    public void requireSavedBut(List<Long> missed, State now) {
        for (Cells edit : edits) {
            if (!now.doubtful().contains(edit.id()) && missed.contains(edit.id()) == applied.contains(edit.id())) {
                throw new Violation("the correction of row %s was said to be %s, and was not"
                        .formatted(edit.id(), missed.contains(edit.id()) ? "missed" : "saved"));
            }
        }
    }
}
