package io.fedcat.harness.torture.checks.model;

import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Correct;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.Edit;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.Seal;
import io.fedcat.model.change.SetProgress;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The catalog as its documents describe it, for the changes that the workload sends. Claims are no part of it: they
 * have no versions, and so are judged by their order in time.
 */
public final class Rules {
    /**
     * @param tables those that the commit touches, as it leaves them; empty if dropped
     * @param breaches why it must be refused; none if it may be saved
     */
    public record Verdict(Map<TableName, Optional<TableState>> tables, List<Breach> breaches) {}

    private final long version;
    private final List<Breach> breaches = new ArrayList<>();
    private final BoundRules bounds = new BoundRules(breaches::add);

    private Rules(long version) {
        this.version = version;
    }

    /** What becomes of the tables if a commit is saved as this version. */
    public static Verdict judge(Commit commit, long version, Function<TableName, Optional<TableState>> before) {
        Rules rules = new Rules(version);
        Map<TableName, Optional<TableState>> tables = new HashMap<>();
        for (Change change : commit.changes()) {
            Optional<TableState> state = tables.computeIfAbsent(change.table(), before);
            tables.put(change.table(), rules.apply(state, change).map(changed -> changed.changedAt(version)));
        }
        return new Verdict(tables, rules.breaches);
    }

    /** Whether the documents leave the catalog free to refuse a change that breaks no rule. */
    public static boolean mayRefuse(TableState state, Change change, ErrorCode code) {
        if (change instanceof HandOff handOff) {
            return code == ErrorCode.SCHEMA_CHANGED && state.remappedAt() > handOff.schemaId();
        }
        if (change instanceof SetProgress) {
            // The model keeps no notes, and workers race for theirs.
            return code == ErrorCode.PROGRESS_CHANGED;
        }
        if (change instanceof Seal seal) {
            LaneBounds lanes = state.table().source(seal.source()).lanes();
            return seal.to() <= lanes.start().get(seal.lane())
                    || seal.to() > lanes.end().get(seal.lane());
        }
        if (change instanceof Correct correct && code == ErrorCode.ROW_SEALED) {
            long lowest = Collections.min(correct.positions());
            return state.seals().stream().anyMatch(seal -> seal.lane() == correct.lane() && lowest < seal.to());
        }
        if (change instanceof Correct && code == ErrorCode.CLAIM_HELD) {
            // Whoever holds the edit claim goes first.
            return state.table().name().name().equals(Tables.EDITED);
        }
        long current = state.table().schema().id();
        return code == ErrorCode.SCHEMA_CHANGED
                && ((change instanceof Correct correct && correct.schemaId() != current)
                        || (change instanceof Publish publish && publish.schemaId() != current)
                        || (change instanceof Fold fold && fold.schemaId() != current));
    }

    private Optional<TableState> apply(Optional<TableState> before, Change change) {
        if (before.isPresent() == change instanceof CreateTable) {
            breaches.add(
                    new Breach(Promise.ONE_VERSION, before.isPresent() ? "the table existed" : "there was no table"));
        }
        if (change instanceof CreateTable create) {
            return Optional.of(TableState.created(create, version));
        }
        if (change instanceof DropTable drop) {
            return before.filter(state -> !hasSchema(state, drop.schemaId()));
        }
        return before.map(state -> change(state, change));
    }

    private TableState change(TableState state, Change change) {
        if (change instanceof Publish publish) {
            return bounds.publish(state, publish);
        }
        if (change instanceof Correct correct) {
            return bounds.correct(state, correct).withCorrectionAt(version);
        }
        if (change instanceof Edit edit) {
            return bounds.edit(state, edit);
        }
        if (change instanceof HandOff handOff) {
            return bounds.handOff(state, handOff);
        }
        if (change instanceof Fold fold) {
            return bounds.fold(state, fold);
        }
        if (change instanceof Seal seal) {
            return state.with(
                    state.corrected(),
                    Stream.concat(state.seals().stream(), Stream.of(seal)).toList());
        }
        if (change instanceof Alter alter) {
            return hasSchema(state, alter.schemaId()) ? SchemaRules.alter(state, alter.edits(), version) : state;
        }
        if (change instanceof SetProgress) {
            // A mover notes the fields that no column reads. No cut shows a note.
            return state;
        }
        throw new IllegalArgumentException("The workload never sends " + change + ", so there is no rule for it");
    }

    private boolean hasSchema(TableState state, long named) {
        long current = state.table().schema().id();
        if (current != named) {
            breaches.add(new Breach(Promise.ONE_VERSION, "the schema was " + current + ", not " + named));
        }
        return current == named;
    }
}
