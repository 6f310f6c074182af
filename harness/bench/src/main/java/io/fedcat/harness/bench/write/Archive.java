package io.fedcat.harness.bench.write;

import io.fedcat.harness.bench.check.SimulatedStores;
import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.harness.bench.schedule.Timeline;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.retention.IncrementalRetention;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Table;
import java.util.List;
import java.util.SplittableRandom;

/** One table's files: names them, folds their manifests and runs the collector, as the workers do in real use. */
final class Archive {
    private static final int FOLD_AT_MANIFESTS = 16;
    private static final long FOLDING_TAKES = Timeline.millis(100);
    private static final long COLLECT_EVERY = Timeline.seconds(60);

    private final Desk desk;
    private final KeptClaim claim;
    private final SplittableRandom random;
    private final CommitTimer timer;
    private IncrementalRetention retained = IncrementalRetention.NONE;
    private int unfolded;
    private boolean folding;

    Archive(Desk desk) {
        this.desk = desk;
        this.claim = KeptClaim.toWrite(desk, TablePlan.FILES);
        this.random = desk.random("archive");
        this.timer = desk.backgroundTimer("fold");
    }

    void startCollecting() {
        desk.after(random.nextLong(COLLECT_EVERY), this::collect);
    }

    /** Copies a range, and returns the change that would hand it off. */
    HandOff copy(String source, LaneRange range, long token, long schemaId) {
        String manifest = SimulatedStores.manifestOf(token, source, range);
        Destination into = new Destination.ToFiles(TablePlan.FILES, manifest, range.to() - range.from());
        return new HandOff(desk.plan.name(), source, token, schemaId, List.of(range), into);
    }

    void manifestAdded() {
        unfolded++;
        foldIfDue();
    }

    private void foldIfDue() {
        if (!folding && unfolded >= FOLD_AT_MANIFESTS) {
            folding = true;
            claim.withToken(token -> desk.read(table -> fold(token, table)));
        }
    }

    private void fold(long token, Table table) {
        FileBounds files = table.source(TablePlan.FILES).files();
        Snapshot base = files.snapshot();
        Fold fold = new Fold(
                table.name(),
                TablePlan.FILES,
                token,
                table.schema().id(),
                base == null ? null : base.id(),
                files.manifests().stream().map(Manifest::path).toList(),
                random.nextLong(Long.MAX_VALUE),
                SimulatedStores.newSnapshotName(token, random));
        try {
            desk.stores.writeSnapshot(fold.metadata(), files);
        } catch (CatalogException e) {
            desk.wrong("its files cannot be folded: " + e.problem().message());
            return;
        }
        desk.after(
                FOLDING_TAKES,
                () -> desk.commit(timer, fold, refusal -> {
                    refusal.ifPresentOrElse(
                            claim::dropIfEnded,
                            () -> unfolded -= fold.manifests().size());
                    folding = false;
                    foldIfDue();
                }));
    }

    private void collect() {
        desk.session
                .retention(desk.plan.name(), retained)
                .thenAccept(answer ->
                        desk.execute(() -> answer.filter(this::isNewest).ifPresent(this::collectBy)));
        desk.after(COLLECT_EVERY, this::collect);
    }

    private void collectBy(IncrementalRetention known) {
        retained = known;
        try {
            desk.stores.collect(known.total());
            desk.count("collections");
        } catch (CatalogException e) {
            desk.wrong("its retention contradicts an earlier retention: "
                    + e.problem().message());
        }
    }

    private boolean isNewest(IncrementalRetention answer) {
        return answer.version() >= retained.version();
    }
}
