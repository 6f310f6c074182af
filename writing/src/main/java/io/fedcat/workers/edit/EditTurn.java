package io.fedcat.workers.edit;

import static java.util.Objects.requireNonNull;

import io.fedcat.client.Blocking;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Edit;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.Problem;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Early;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.dead.SavedEdits;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.turn.ConfirmedRows;
import io.fedcat.workers.turn.Turn;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The way of every edit: claim, check the file store, stage, commit, and leave evidence in the store before the caller hears of
 * success. See journal/decisions/edits-leave-evidence.md.
 */
public final class EditTurn implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EditTurn.class);

    private final WorkerContext context;
    private final Turn turn;
    private @Nullable Table checked;

    private EditTurn(WorkerContext context, Turn turn) {
        this.context = context;
        this.turn = turn;
    }

    /** Waits for the edit claim of a table, of which any recent value will do. */
    public static EditTurn await(WorkerContext context, Table table) {
        return new EditTurn(context, Turn.await(context, Editor.homeOf(table).name(), ClaimKind.EDIT, LaneSet.NONE));
    }

    /**
     * Reads the table as of now, for one attempt at a commit.
     *
     * @throws StoreException if its file store is not the right one, or knows of more than the catalog does
     */
    public StagedEdit begin() {
        Table table = turn.table();
        Source home = Editor.homeOf(table);
        SavedEdits saved = context.stores().files(table, home).savedEdits();
        Supplier<Boolean> isNoted = Early.at(home).read(() -> saved.hasNoted(table.edits()));
        ConfirmedRows.requireWritable(context, table, home, turn.token());
        if (!isNoted.get()) {
            // The last editor may have been killed before it could, or there may have been none.
            saved.note(turn.token(), table.edits());
        }
        checked = table;
        return new StagedEdit(context.stores(), table, turn.token(), turn.level());
    }

    public long token() {
        return turn.token();
    }

    /** See {@link Turn#noteProgress}. */
    public void noteProgress() {
        turn.noteProgress();
    }

    /** See {@link Turn#cameBackTooLate}. */
    boolean cameBackTooLate() {
        return turn.cameBackTooLate();
    }

    /** See {@link Turn#savedVersion}. */
    public long savedVersion() {
        return turn.savedVersion();
    }

    /** As {@link Turn#commit(List, long, String)}, for changes that were staged since {@link #begin}. */
    public Optional<Problem> commit(List<? extends Change> changes, long rows, String what) {
        return commit(turn, changes, Step.SAVED, rows, what);
    }

    /** @param sender sends and reports the commit. It may be another turn of the same worker. */
    public Optional<Problem> commit(
            Turn sender, List<? extends Change> changes, Step onceSaved, long rows, String what) {
        List<Edit> edits = changes.stream()
                .filter(Edit.class::isInstance)
                .map(Edit.class::cast)
                .toList();
        requireInOneStore(edits);
        sender.report(Step.STAGED, rows, what);
        Optional<Problem> refusal = sender.commit(checked, changes, onceSaved, rows, what);
        if (refusal.isEmpty()) {
            confirm(edits);
        }
        return refusal;
    }

    /** For a caller that passes the catalog's own outcome on. */
    Outcome<Receipt.Committed> submit(Edit edit, Change then) {
        requireInOneStore(List.of(edit));
        Outcome<Receipt.Committed> outcome =
                Blocking.await(context.client().submit(Commit.of(context.name(), edit, then)));
        if (outcome instanceof Outcome.Saved) {
            confirm(List.of(edit));
        }
        return outcome;
    }

    @Override
    public void close() {
        turn.close();
    }

    /** Staging takes a while, and the volume may have gone or come back meanwhile. */
    private void requireInOneStore(List<Edit> edits) {
        Table table = requireNonNull(checked, "an edit must begin before it commits");
        Source home = Editor.homeOf(table);
        FileStore store = context.stores().files(table, home);
        Runnable filesAreThere = Early.at(home).check(() -> requireFiles(store, edits));
        context.stores().requireMarker(table, home);
        filesAreThere.run();
    }

    private static void requireFiles(FileStore store, List<Edit> edits) {
        for (Edit edit : edits) {
            List<Manifest> manifest = Stream.ofNullable(edit.manifest())
                    .map(path -> new Manifest(path, edit.rows(), edit.schemaId()))
                    .toList();
            store.requireSameStore(new FileBounds(
                    null,
                    manifest,
                    new Edits(0, 0, 0, Stream.ofNullable(edit.dead()).toList())));
        }
    }

    /** It throws nothing, since a caller who took a saved edit for a failed one would repeat it. */
    private void confirm(List<Edit> edits) {
        Table before = requireNonNull(checked);
        Source home = Editor.homeOf(before);
        try {
            FileStore store = context.stores().files(before, home);
            context.stores().requireMarker(before, home);
            store.savedEdits().note(turn.token(), after(before.edits(), edits));
            long added = edits.stream().mapToLong(Edit::rows).sum();
            if (added > 0) {
                // Of a dropped table, the catalog remembers only this sum.
                store.confirm(turn.token(), store.count(home.files()) + 1 + added);
            }
        } catch (StoreException e) {
            LOG.warn(
                    "An edit of {} is saved, but '{}' could not note that. The next edit or collector will: {}",
                    before.name(),
                    home.name(),
                    e.getMessage());
        }
    }

    /** It asks no catalog, which may be lost just now. So it lacks what publishers have set aside meanwhile, which their logs still have. */
    private static Edits after(Edits before, List<Edit> edits) {
        Edits after = before;
        for (Edit edit : edits) {
            after = edit.appliedTo(after);
        }
        return after;
    }
}
