package io.fedcat.recovery.salvage;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.row.ChangeRecords;
import io.fedcat.data.row.Projection;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Edit;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.report.Clock;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.KeyMemory;
import io.fedcat.workers.bad.SettingAside;
import io.fedcat.workers.edit.StagedEdit;
import io.fedcat.workers.keyed.ChangeRound;
import io.fedcat.workers.keyed.KeyIndex;
import io.fedcat.workers.keyed.Refusals;
import io.fedcat.workers.keyed.Resolution;
import java.util.List;
import java.util.stream.Stream;

/** The edit with which the salvage of a keyed table begins. It resolves the records that the salvage publishes, gives up lost graves, and voids the key indexes. */
final class KeyedSalvage {
    private KeyedSalvage() {}

    /** Records that were published unresolved would show twice under their keys if the dead file came back. */
    static void requireResolvable(Losses losses, List<Change> changes) {
        if (losses.table().keyed()
                && !losses.deadFiles().isEmpty()
                && changes.stream().anyMatch(Publish.class::isInstance)) {
            throw new MissingDataException(
                    ("expected to resolve the keys of the records that the salvage publishes; found that the dead file %1$s is lost. Put it"
                                    + " back from a copy. If there is none, run 'fedcat table upsert %2$s --off --forget-deletes', then this salvage again,"
                                    + " and then 'fedcat backup export %2$s DIR'")
                            .formatted(
                                    losses.deadFiles().get(0).path(),
                                    losses.table().name()));
        }
    }

    /** @param changes the rest of the commit */
    static Edit editFor(Stores stores, Losses losses, long token, Clock clock, List<Change> changes) {
        Table table = losses.table();
        Source home = table.editStore().orElseThrow();
        Table withoutLostGraves =
                table.with(home.with(home.files().with(table.edits().without(losses.graves()))));
        Table left = changes.stream().reduce(withoutLostGraves, KeyedSalvage::without, (one, other) -> other);
        StagedEdit staged = StagedEdit.ofSalvage(stores, left, token, clock.level());
        Edit edit = changes.stream()
                .flatMap(change -> change instanceof Publish publish ? Stream.of(publish) : Stream.empty())
                .findAny()
                .filter(publish -> table.keyed())
                .map(publish -> resolve(stores, staged, publish, clock))
                .orElseGet(() -> staged.killing(DeadSet.NONE));
        return edit.withGraves(edit.graves(), losses.graves()).resetting();
    }

    private static Edit resolve(Stores stores, StagedEdit staged, Publish publish, Clock clock) {
        Table left = staged.table();
        Source log = left.source(publish.source());
        ChangeRecords format = ChangeRecords.of(left, log);

        SettingAside bad = new SettingAside(stores, left, log.name(), publish.token());
        Refusals refusals = new Refusals(log, bad);
        Projection columns = format.decoded().asking(refusals);
        List<LaneRange> kept = publish.ranges().stream()
                .map(range -> range.onFrom(log.lanes().end().get(range.lane())))
                .toList();
        Resolution resolution = Resolution.ofSalvage(
                new ChangeRound(
                        stores,
                        left,
                        log,
                        format,
                        kept,
                        range -> stores.log(left, log).batches(range, columns),
                        refusals),
                new KeyIndex(stores, new KeyMemory()),
                clock);
        bad.save();
        return resolution.stage(staged, DeadSet.NONE);
    }

    /** The table less what a change gives up. */
    private static Table without(Table table, Change change) {
        if (change instanceof Fold fold) {
            Source files = table.source(fold.source());
            return table.with(files.with(
                    files.files().with(new Snapshot(fold.snapshotId(), fold.metadata(), fold.schemaId()), List.of())));
        }
        if (!(change instanceof HandOff handOff)) {
            return table;
        }
        Source log = table.source(handOff.source());
        LaneBounds bounds = log.lanes();
        long[] start = bounds.start().toArray();
        long[] end = bounds.end().toArray();
        for (LaneRange range : handOff.ranges()) {
            start[range.lane()] = range.to();
            end[range.lane()] = Math.max(end[range.lane()], range.to());
        }
        return table.with(log.with(
                new LaneBounds(LaneVector.of(start), LaneVector.of(end), bounds.revision(), bounds.identity())));
    }
}
