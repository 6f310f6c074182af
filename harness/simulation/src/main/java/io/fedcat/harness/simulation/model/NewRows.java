package io.fedcat.harness.simulation.model;

import io.fedcat.model.change.Edit;
import io.fedcat.model.change.Publish;
import io.fedcat.model.request.Commit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Rows appear once. Those for a row store do so together, in their writer's commit, and those for a log in anybody's publish. */
public final class NewRows implements Write {
    private final List<Cells> rows;
    private final boolean intoLog;
    private final boolean again;
    private final List<Object> writers = new ArrayList<>();

    public NewRows(List<Cells> rows, boolean intoLog) {
        this(rows, intoLog, false);
    }

    private NewRows(List<Cells> rows, boolean intoLog, boolean again) {
        this.again = again;
        this.rows = List.copyOf(rows);
        this.intoLog = intoLog;
    }

    /** Rows for a row store that the table lacks, though it may have had them. */
    public static NewRows again(List<Cells> rows) {
        return new NewRows(rows, false, true);
    }

    public List<Map<String, @Nullable Object>> values() {
        return rows.stream().map(Cells::withKey).toList();
    }

    public List<Long> ids() {
        return rows.stream().map(Cells::id).toList();
    }

    public void isWrittenBy(Object process) {
        writers.add(process);
    }

    @Override
    public void explain(Commit commit, @Nullable Object sender, Sighting seen, State next) {
        if (!(intoLog || writers.contains(sender))
                || commit.changes().stream()
                        .noneMatch(change -> change instanceof Publish || (!intoLog && change instanceof Edit))) {
            return;
        }
        for (Cells row : rows) {
            Map<String, Object> found = seen.rows().get(row.id());
            if (!again && next.shown().contains(row.id())) {
                continue;
            }
            if (found == null && !seen.isWhole()) {
                next.doubtful().add(row.id());
            } else if (found != null || !intoLog) {
                next.write(row, found == null ? Map.of() : found);
            }
        }
    }

    /** For when their writer has said that every later cut shows them. */
    public void requireShown(State now) {
        for (Cells row : rows) {
            if (!now.shown().contains(row.id()) && !now.doubtful().contains(row.id())) {
                throw new Violation("row %s was confirmed, and no version has shown it".formatted(row.id()));
            }
        }
    }
}
