package io.fedcat.catalog.rules;

import io.fedcat.catalog.history.Summaries;
import io.fedcat.catalog.tables.TableState;
import io.fedcat.model.change.Fold;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.History;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Swaps a file store's snapshot. Manifests that were added while the folder worked stay listed. */
final class Folds {
    private Folds() {}

    static History.Note apply(Draft draft, Fold fold) {
        TableState state = draft.get(fold.table());
        Source source = state.table().source(fold.source());
        FileBounds files = source.writableFiles();
        Fence.require(draft.claims(), fold.token(), state.table(), source, ClaimKind.WRITE);
        requireNewSnapshot(fold, files.snapshot());
        SchemaFit.count(draft, state.table(), source, fold.schemaId());
        SchemaFit.require(state, source, fold.schemaId());
        if (files.snapshot() != null) {
            requireReadable(fold, files.snapshot().metadata(), files.snapshot().schemaId());
        }

        Map<String, Manifest> listed = new LinkedHashMap<>();
        files.manifests().forEach(manifest -> listed.put(manifest.path(), manifest));
        for (String path : fold.manifests()) {
            Manifest taken = listed.remove(path);
            if (taken == null) {
                throw ErrorCode.SNAPSHOT_MOVED.exception(
                        "expected manifests that '%s' lists, each once; found '%s'. Read a new cut",
                        source.name(), path);
            }
            requireReadable(fold, path, taken.schemaId());
        }

        Snapshot snapshot = new Snapshot(fold.snapshotId(), fold.metadata(), fold.schemaId());
        draft.put(state.with(source.with(files.with(snapshot, List.copyOf(listed.values())))));
        return new History.Note(
                "fold",
                fold.token(),
                source.name() + ", " + Summaries.count(fold.manifests().size(), "manifest") + " into snapshot "
                        + fold.snapshotId());
    }

    private static void requireNewSnapshot(Fold fold, @Nullable Snapshot current) {
        Long currentId = current == null ? null : current.id();
        if (!Objects.equals(fold.base(), currentId)) {
            throw ErrorCode.SNAPSHOT_MOVED.exception(
                    "expected the snapshot of '%s', which is %s; found %s. Read a new cut",
                    fold.source(), Objects.toString(currentId, "none"), Objects.toString(fold.base(), "none"));
        }
        Fence.requireOwnFile(fold.token(), fold.metadata());
        if (current != null && current.id() == fold.snapshotId()) {
            throw ErrorCode.MALFORMED.exception("expected a new snapshot id; found the current one, %d", current.id());
        }
        if (current != null && current.metadata().equals(fold.metadata())) {
            throw ErrorCode.FOREIGN_FILE.exception(
                    "expected a new metadata file; found the current one, '%s'", fold.metadata());
        }
    }

    /** Rewriting a file under a schema older than its own could lose a column's values, or narrow them. */
    private static void requireReadable(Fold fold, String input, long inputSchemaId) {
        if (inputSchemaId > fold.schemaId()) {
            throw ErrorCode.SCHEMA_CHANGED.exception(
                    "expected a fold under schema %d or later, which '%s' was written under; found schema %d."
                            + " Do it again from a new cut",
                    inputSchemaId, input, fold.schemaId());
        }
    }
}
