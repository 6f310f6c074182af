package io.fedcat.catalog.simulation;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.change.Correct;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.Seal;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Publishers and correctors, who change what the table holds, and the seals that hold correctors off. */
final class Writers {
    private record Lane(String location, int lane) {}

    private record Corrected(Lane lane, long revision, long position) {}

    private final World world;
    private final List<Corrected> corrections = new ArrayList<>();
    private final Map<Lane, Seal> seals = new HashMap<>();

    Writers(World world) {
        this.world = world;
    }

    boolean wasCorrected(Source source, LaneRange copied) {
        return corrections.stream()
                .anyMatch(each -> each.lane.equals(new Lane(source.location(), copied.lane()))
                        && each.revision > copied.revision()
                        && each.position >= copied.from()
                        && each.position < copied.to());
    }

    static long revisionOf(Source source, int lane) {
        return source.kind() == SourceKind.ROWS ? source.lanes().revision().get(lane) : 0;
    }

    /** Whether the range begins at the lane's end and revision. */
    static boolean extendsLane(Table now, Source source, LaneRange range) {
        Source current = now.source(source.name());
        return current.lanes().end().get(range.lane()) == range.from()
                && revisionOf(current, range.lane()) == range.revision();
    }

    Work publish(Dice dice, Table cut, Source source) {
        int[] lanes = dice.lanes(source);
        List<LaneRange> ranges = new ArrayList<>();
        for (int lane : lanes) {
            long from = source.lanes().end().get(lane) + dice.slip();
            ranges.add(new LaneRange(lane, from, from + dice.below(4), revisionOf(source, lane)));
        }
        long token = world.claims.tokenFor(dice, cut.name(), source, ClaimKind.WRITE, lanes);
        boolean log = source.kind() == SourceKind.LOG;
        return new Work(
                "publish to " + source.kind(),
                new Publish(cut.name(), source.name(), token, cut.schema().id(), ranges),
                now -> {
                    boolean allowed = world.claims.covers(token, cut.name(), source, ClaimKind.WRITE, lanes)
                            && ranges.stream().allMatch(range -> extendsLane(now, source, range));
                    return Work.Verdict.of(
                            allowed,
                            log || world.isUndisturbed(now, source, cut.schema().id()));
                },
                after -> ranges.forEach(range -> {
                    if (log) {
                        showRecords(after, after.source(source.name()), range);
                        if (range.length() > 0) {
                            world.truth(cut.name()).publishedLogs.add(source.name());
                        }
                    } else {
                        insertRows(dice, cut, source, range, LaneBounds.revisionAfter(range.revision(), token));
                    }
                }));
    }

    /** New records show a value for every column, whenever it was added. */
    private void showRecords(Table table, Source log, LaneRange range) {
        for (StoredRow record : world.stores.read(log, range)) {
            Row row = new Row(record.origin(), Map.of());
            for (int i = 0; i < log.mapping().size(); i++) {
                Column column = table.schema().columns().get(i);
                row = row.with(
                        column.id(),
                        Row.fit(
                                column.type(),
                                record.fields().get(log.mapping().get(i).name())));
            }
            world.truth(table.name()).insert(row);
        }
    }

    private void insertRows(Dice dice, Table cut, Source source, LaneRange range, long revision) {
        for (long position = range.from(); position < range.to(); position++) {
            Row row = newRow(dice, cut.schema());
            world.stores.revise(source, range.lane(), revision, position, row);
            world.truth(cut.name()).insert(row);
        }
    }

    Row newRow(Dice dice, Schema schema) {
        Row row = new Row("row" + world.stores.unique(), Map.of());
        for (Column column : schema.columns()) {
            row = row.with(column.id(), newValue(dice, column));
        }
        return row;
    }

    private static @Nullable Double newValue(Dice dice, Column column) {
        return Row.fit(column.type(), dice.below(1000) + 0.1);
    }

    /** Rewrites or deletes one or two rows. A rewrite keeps only the columns that the corrector knows of. */
    Optional<Work> correct(Dice dice, Table cut, Source source) {
        List<StoredRow> visible = world.stores.visible(source);
        if (visible.isEmpty()) {
            return Optional.empty();
        }
        StoredRow first = dice.pick(visible);
        int lane = first.lane();
        List<StoredRow> targets = Stream.of(first, dice.pick(visible))
                .filter(row -> row.lane() == lane)
                .distinct()
                .toList();
        List<Long> positions = targets.stream().map(StoredRow::position).toList();
        long end = source.lanes().end().get(lane);
        long revision = revisionOf(source, lane);
        long token = world.claims.tokenFor(dice, cut.name(), source, ClaimKind.WRITE, lane);
        boolean fresh = world.isFresh(cut);
        return Optional.of(new Work(
                "correct",
                new Correct(cut.name(), source.name(), token, cut.schema().id(), lane, end, revision, positions),
                now -> Work.Verdict.of(
                        world.claims.covers(token, cut.name(), source, ClaimKind.WRITE, lane)
                                && extendsLane(now, source, new LaneRange(lane, end, end, revision))
                                && Collections.min(positions) >= firstOpenPosition(now, source, lane),
                        fresh && world.isUndisturbed(now, source, cut.schema().id())),
                after -> targets.forEach(
                        target -> rewrite(dice, cut, source, target, LaneBounds.revisionAfter(revision, token)))));
    }

    private void rewrite(Dice dice, Table cut, Source source, StoredRow target, long revision) {
        Row rewritten = null;
        if (dice.oneIn(4)) {
            world.truth(cut.name()).delete(target.origin());
        } else {
            Column column = dice.pick(cut.schema().columns());
            Double value = newValue(dice, column);
            rewritten = target.read(cut.schema(), source).with(column.id(), value);
            world.truth(cut.name()).update(target.origin(), column.id(), value);
        }
        world.stores.revise(source, target.lane(), revision, target.position(), rewritten);
        corrections.add(new Corrected(new Lane(source.location(), target.lane()), revision, target.position()));
    }

    private long firstOpenPosition(Table now, Source source, int lane) {
        long start = now.source(source.name()).lanes().start().get(lane);
        Seal seal = seals.get(new Lane(now.source(source.name()).location(), lane));
        boolean sealed = seal != null && world.claims.covers(seal.token(), now.name(), source, ClaimKind.MOVE, lane);
        return sealed ? Math.max(start, requireNonNull(seal).to()) : start;
    }

    Work seal(Dice dice, Table cut, Source source) {
        int lane = dice.below(source.lanes().count());
        long token = world.claims.tokenFor(dice, cut.name(), source, ClaimKind.MOVE, lane);
        Seal seal = new Seal(
                cut.name(),
                source.name(),
                token,
                lane,
                Math.max(0, source.lanes().end().get(lane) - dice.below(3)));
        return new Work(
                "seal",
                seal,
                now -> Work.Verdict.of(
                        world.claims.covers(token, cut.name(), source, ClaimKind.MOVE, lane),
                        world.isUndisturbed(now, source, Long.MAX_VALUE)),
                after -> seals.put(new Lane(after.source(source.name()).location(), lane), seal));
    }
}
