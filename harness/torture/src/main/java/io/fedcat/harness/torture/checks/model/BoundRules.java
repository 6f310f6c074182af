package io.fedcat.harness.torture.checks.model;

import io.fedcat.harness.torture.history.Promise;
import io.fedcat.model.change.Correct;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.Edit;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.Seal;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * What publishes, corrections, edits, hand-offs and folds do to a table. A forbidden change is noted and applied anyway, so
 * that one wrong decision is reported once, and not again by every later cut.
 */
final class BoundRules {
    private final Consumer<Breach> breaches;

    BoundRules(Consumer<Breach> breaches) {
        this.breaches = breaches;
    }

    TableState publish(TableState state, String sourceName, long token, List<LaneRange> ranges) {
        Source source = state.table().source(sourceName);
        LaneVector end = source.lanes().end();
        LaneVector revision = source.lanes().revision();
        for (LaneRange range : ranges) {
            int lane = range.lane();
            expectEqual(Promise.EVERY_ROW_ONCE, "end", lane, end.get(lane), range.from());
            end = end.with(lane, range.to());
            if (source.kind() == SourceKind.ROWS) {
                expectEqual(Promise.MOVES_CHANGE_NO_ROW, "revision", lane, revision.get(lane), range.revision());
                revision = revision.with(lane, revisionAfter(revision.get(lane), token));
            }
        }
        return state.with(
                sourceName,
                new LaneBounds(
                        source.lanes().start(), end, revision, source.lanes().identity()));
    }

    /** A log keeps the first identity that a publish names, and each lane has the epoch that its last publish gave. */
    TableState publish(TableState before, Publish publish) {
        TableState state = publish(before, publish.source(), publish.token(), publish.ranges());
        Source source = state.table().source(publish.source());
        if (source.kind() != SourceKind.LOG) {
            return state;
        }
        LaneBounds lanes = source.lanes();
        String identity = lanes.identity() == null ? publish.identity() : lanes.identity();
        if (publish.identity() != null && !publish.identity().equals(identity)) {
            breaches.accept(
                    new Breach(Promise.EVERY_ROW_ONCE, "the log was " + identity + ", not " + publish.identity()));
        }
        LaneVector epochs = lanes.revision();
        for (LaneRange range : publish.ranges()) {
            long epoch = publish.identity() == null ? 0 : range.revision();
            if (epoch != 0 || epochs.size() > 0) {
                epochs = epochs.edit(lanes.count()).set(range.lane(), epoch).build();
            }
        }
        return state.with(source.name(), new LaneBounds(lanes.start(), lanes.end(), epochs, identity));
    }

    TableState correct(TableState state, Correct correct) {
        Source source = state.table().source(correct.source());
        int lane = correct.lane();
        expectNoEditSince(state, correct.editsBefore());
        expectSameReading(state, source, correct.schemaId(), lane, correct.revision());
        List<TableState.Corrected> corrected = new ArrayList<>(state.corrected());
        for (long position : correct.positions()) {
            if (position < source.lanes().start().get(lane)) {
                breaches.accept(
                        new Breach(Promise.MOVES_CHANGE_NO_ROW, "position " + position + " had left the row store"));
            }
            corrected.add(new TableState.Corrected(
                    lane, position, revisionAfter(source.lanes().revision().get(lane), correct.token())));
        }
        LaneRange noNewRows = new LaneRange(lane, correct.end(), correct.end(), correct.revision());
        return publish(state.with(corrected, state.seals()), source.name(), correct.token(), List.of(noNewRows));
    }

    /** A write raises a lane's revision to the writer's token, and by at least one. */
    private static long revisionAfter(long revision, long token) {
        return token > revision ? token : revision + 1;
    }

    TableState handOff(TableState before, HandOff handOff) {
        TableState state = before;
        for (LaneRange range : handOff.ranges()) {
            state = leave(state, handOff, range);
        }
        if (handOff.into() instanceof Destination.ToRows rows) {
            return publish(state, rows.source(), rows.token(), rows.ranges());
        }
        if (handOff.into() instanceof Destination.ToFiles into) {
            FileBounds files = state.table().source(into.source()).files();
            List<Manifest> manifests = new ArrayList<>(files.manifests());
            manifests.add(new Manifest(into.manifest(), into.rows(), handOff.schemaId()));
            return state.with(into.source(), files.with(files.snapshot(), manifests));
        }
        return state;
    }

    TableState fold(TableState state, Fold fold) {
        FileBounds files = state.table().source(fold.source()).files();
        List<Manifest> left = new ArrayList<>(files.manifests());
        left.removeIf(manifest -> fold.manifests().contains(manifest.path()));
        Long current = files.snapshot() == null ? null : files.snapshot().id();
        if (!Objects.equals(current, fold.base())
                || left.size() + fold.manifests().size() != files.manifests().size()) {
            breaches.accept(new Breach(Promise.EVERY_ROW_ONCE, "the file store had moved on to " + files));
        }
        Snapshot snapshot = new Snapshot(fold.snapshotId(), fold.metadata(), fold.schemaId());
        return state.with(fold.source(), files.with(snapshot, left));
    }

    TableState edit(TableState state, Edit edit) {
        expectNoEditSince(state, edit.editsBefore());
        if (edit.readAt() != 0 && state.correctedAt() > edit.readAt()) {
            breaches.accept(
                    new Breach(Promise.EDITS_LAST, "it missed the correction of version " + state.correctedAt()));
        }
        FileBounds files = state.table().source(edit.source()).files();
        Edits before = files.edits();
        List<DeadFile> dead = new ArrayList<>(before.dead());
        dead.removeIf(file -> edit.absorbs().contains(file.path()));
        Optional.ofNullable(edit.dead()).ifPresent(dead::add);
        Optional.ofNullable(edit.graves()).ifPresent(path -> dead.add(new DeadFile(path, 0)));
        Edits after = new Edits(before.count() + 1, before.resetAt(), before.written() + edit.rows(), dead);
        if (after.deadOrigins() < before.deadOrigins()) {
            breaches.accept(new Breach(Promise.EDITS_LAST, "it revives some of " + before));
        }
        List<Manifest> manifests = new ArrayList<>(files.manifests());
        Optional.ofNullable(edit.manifest())
                .ifPresent(path -> manifests.add(new Manifest(path, edit.rows(), edit.schemaId())));
        return state.with(edit.source(), files.with(files.snapshot(), manifests).with(after));
    }

    private void expectNoEditSince(TableState state, long editsBefore) {
        long count = state.table().edits().count();
        if (count != editsBefore) {
            breaches.accept(
                    new Breach(Promise.EDITS_LAST, "there had been %s edits, not %s".formatted(count, editsBefore)));
        }
    }

    private TableState leave(TableState state, HandOff handOff, LaneRange range) {
        Source source = state.table().source(handOff.source());
        LaneBounds bounds = source.lanes();
        int lane = range.lane();
        expectEqual(Promise.EVERY_ROW_ONCE, "start", lane, bounds.start().get(lane), range.from());
        if (range.to() > bounds.end().get(lane)) {
            breaches.accept(new Breach(
                    Promise.EVERY_ROW_ONCE,
                    "lane " + lane + " ended at " + bounds.end().get(lane)));
        }
        boolean log = source.kind() == SourceKind.LOG;
        expectSameReading(state, source, handOff.schemaId(), lane, log ? range.to() : range.revision());
        TableState moved = state.with(
                source.name(),
                new LaneBounds(
                        bounds.start().with(lane, range.to()), bounds.end(), bounds.revision(), bounds.identity()));
        return log ? moved : takeCorrections(moved, range);
    }

    private TableState takeCorrections(TableState state, LaneRange range) {
        List<TableState.Corrected> staying = new ArrayList<>();
        for (TableState.Corrected row : state.corrected()) {
            if (row.lane() != range.lane() || row.position() >= range.to()) {
                staying.add(row);
            } else if (row.revision() > range.revision()) {
                breaches.accept(new Breach(Promise.MOVES_CHANGE_NO_ROW, "it drops a later correction: " + row));
            }
        }
        List<Seal> seals = new ArrayList<>(state.seals());
        seals.removeIf(seal -> seal.lane() == range.lane() && seal.to() <= range.to());
        return state.with(staying, seals);
    }

    /**
     * Work under an older schema lacks the values of every field that was set since.
     *
     * @param reach how far the work read: a position of a log, or a revision of a row store
     */
    private void expectSameReading(TableState state, Source source, long schemaId, int lane, long reach) {
        for (Field field : source.mapping()) {
            if (field.since() > schemaId && (field.exposed() || reach > state.mark(source, field, lane))) {
                breaches.accept(new Breach(
                        Promise.MOVES_CHANGE_NO_ROW, "under schema " + schemaId + " it missed the values of " + field));
            }
        }
    }

    private void expectEqual(Promise promise, String bound, int lane, long actual, long named) {
        if (actual != named) {
            breaches.accept(
                    new Breach(promise, "the %s of lane %d was %d, not %d".formatted(bound, lane, actual, named)));
        }
    }
}
