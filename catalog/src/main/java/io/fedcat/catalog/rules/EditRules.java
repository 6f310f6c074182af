package io.fedcat.catalog.rules;

import io.fedcat.catalog.history.Summaries;
import io.fedcat.catalog.tables.Authorship;
import io.fedcat.catalog.tables.TableState;
import io.fedcat.model.Limits;
import io.fedcat.model.change.Correct;
import io.fedcat.model.change.Edit;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.History;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Rule 9: edits take turns, with each other and with corrections. Hand-offs and folds keep origins, so they never conflict with one.
 * Dead files are absorbed by name, as manifests are folded, so those that a screening publisher adds meanwhile stay listed.
 */
final class EditRules {
    private EditRules() {}

    static History.Note apply(Draft draft, Edit edit) {
        TableState state = draft.get(edit.table());
        Table table = state.table();
        Source store = table.source(edit.source());
        table.requireEditStore(store);
        Edits before = store.files().edits();
        if (edit.screened() == null) {
            Fence.require(draft.claims(), edit.token(), table, store, ClaimKind.EDIT);
            requireNoEditSince(table, edit.editsBefore());
            requireNoCorrectionSince(state, edit.readAt());
            requireAuthor(state, edit);
            state = state.with(state.tally().after(edit));
            draft.edited(table.name());
        } else {
            requirePublished(draft, table, table.source(edit.screened()), edit.token());
        }
        SchemaFit.requireCurrent(table, edit.schemaId());
        if (edit.manifest() != null) {
            Limits.atMost("rows that edits have added", before.written() + edit.rows(), Long.MAX_VALUE / 2);
            store = HandOffs.addManifest(
                    state, store.name(), edit.token(), new Manifest(edit.manifest(), edit.rows(), edit.schemaId()));
            state = KeyedRules.withNewKeys(state);
        }
        requireDeadFiles(before, edit);
        Edits after = edit.appliedTo(before);
        long killed = after.deadOrigins() - before.deadOrigins();
        draft.put(state.with(store.with(store.files().with(after))));
        if (edit.screened() != null) {
            return new History.Note("edit", edit.token(), Summaries.count(killed, "bad record") + " set aside");
        }
        return new History.Note(
                "edit",
                edit.token(),
                Summaries.count(Math.abs(killed), "row") + (killed < 0 ? " revived, " : " removed, ") + edit.rows()
                        + " added");
    }

    /**
     * A correction of a dead row would be lost. One that has been overtaken is done again, and so is a statement. So that a stream of
     * either cannot starve the other, whoever holds the edit claim goes first.
     */
    static void requireTurn(Draft draft, Table table, Correct correct) {
        requireNoEditSince(table, correct.editsBefore());
        Claim editor = draft.claims().editClaimOn(table);
        if (editor != null
                && !editor.holder().equals(draft.claims().live(correct.token()).holder())) {
            throw ErrorCode.CLAIM_HELD.exception(
                    "expected no edit of %s to be under way; found token %d, held by '%s'. Wait for it to end, then read a new cut",
                    table.name(), editor.token(), editor.holder());
        }
    }

    /** An editor that reads the level after its cut is never refused, since no edit has been saved since that cut. */
    private static void requireAuthor(TableState state, Edit edit) {
        if (edit.author() == null && state.table().keyed() && state.tally().authorship() != Authorship.NONE) {
            throw ErrorCode.UNKNOWN_ROUTE.exception(
                    "expected an edit of the keyed table %s to name its author, as an earlier one has; found none. Upgrade this client",
                    state.name());
        }
    }

    private static void requireNoEditSince(Table table, long editsBefore) {
        long count = table.edits().count();
        if (editsBefore != count) {
            throw (editsBefore < count ? ErrorCode.BOUND_BEHIND : ErrorCode.BOUND_AHEAD)
                    .exception(
                            "expected the count of edits of %s, which is %d; found %d. Read a new cut",
                            table.name(), count, editsBefore);
        }
    }

    private static void requireNoCorrectionSince(TableState state, long readAt) {
        if (readAt != 0 && state.tally().correctedAt() > readAt) {
            throw ErrorCode.RANGE_CORRECTED.exception(
                    "expected no correction of %s after version %d, at which the rows were read; found one at %d. Read a new cut",
                    state.table().name(), readAt, state.tally().correctedAt());
        }
    }

    private static void requirePublished(Draft draft, Table table, Source log, long token) {
        Continuity.requireKind(log, SourceKind.LOG);
        Fence.require(draft.claims(), token, table, log, ClaimKind.WRITE);
        if (!draft.hasPublished(table.name(), token)) {
            throw ErrorCode.CLAIM_MISMATCH.exception(
                    "expected a screening edit to follow a publish under token %d in its commit; found none", token);
        }
    }

    private static void requireDeadFiles(Edits before, Edit edit) {
        Map<String, DeadFile> listed = new LinkedHashMap<>();
        before.dead().forEach(file -> listed.put(file.path(), file));
        DeadFile graves = edit.graves() == null ? null : new DeadFile(edit.graves(), 0);
        for (DeadFile added : Stream.concat(Stream.ofNullable(edit.dead()), Stream.ofNullable(graves))
                .toList()) {
            Fence.requireOwnFile(edit.token(), added.path());
            if (listed.putIfAbsent(added.path(), added) != null
                    || edit.absorbs().contains(added.path())) {
                throw ErrorCode.FOREIGN_FILE.exception(
                        "expected a new dead file; found '%s', which is listed already", added.path());
            }
        }
        long absorbed = 0;
        for (String path : edit.absorbs()) {
            DeadFile taken = listed.remove(path);
            if (taken == null) {
                throw ErrorCode.SNAPSHOT_MOVED.exception(
                        "expected dead files that '%s' lists, each once; found '%s'. Read a new cut",
                        edit.source(), path);
            }
            absorbed += taken.origins();
        }
        long kept = edit.dead() == null ? 0 : edit.dead().origins();
        if (kept < absorbed && !edit.reset()) {
            throw ErrorCode.MALFORMED.exception(
                    "expected a dead file with at least the %d origins that it absorbs; found %d", absorbed, kept);
        }
        Limits.atMost("dead files", listed.size(), Limits.DEAD_FILES);
    }
}
