package io.fedcat.server.state;

import static java.util.stream.Collectors.toSet;

import io.fedcat.catalog.Command;
import io.fedcat.catalog.Step;
import io.fedcat.catalog.outcomes.Answer;
import io.fedcat.model.change.Change;
import io.fedcat.model.report.Activity.Refusal;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The last refused commits, of all tables together. Every node applies every commit, so each sees them all. */
public final class Refusals {
    private static final int MOST = 256;

    private record Kept(Set<TableName> tables, Refusal refusal) {}

    /** By id, because each retry is refused again. */
    private final Map<RequestId, Kept> kept = new LinkedHashMap<>();

    /** Runs on the apply thread, and takes no lock unless a commit was refused. */
    void note(Command command, Step step) {
        if (step.answer() instanceof Answer.Decided decided
                && decided.outcome() instanceof Outcome.Refused<?> refused
                && command instanceof Command.Submit submit
                && submit.request() instanceof Commit commit) {
            Refusal refusal = new Refusal(command.stampMs(), commit.author(), refused.code(), refused.message());
            keep(
                    submit.id(),
                    new Kept(commit.changes().stream().map(Change::table).collect(toSet()), refusal));
        }
    }

    /** Newest first. */
    public synchronized List<Refusal> of(TableName table) {
        List<Refusal> found = new ArrayList<>();
        for (Kept each : kept.values()) {
            if (each.tables.contains(table)) {
                found.add(each.refusal);
            }
        }
        Collections.reverse(found);
        return found;
    }

    private synchronized void keep(RequestId id, Kept refusal) {
        kept.putIfAbsent(id, refusal);
        if (kept.size() > MOST) {
            kept.remove(kept.keySet().iterator().next());
        }
    }
}
