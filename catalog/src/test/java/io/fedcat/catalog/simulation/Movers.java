package io.fedcat.catalog.simulation;

import io.fedcat.model.change.Destination;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Movers and folders. They copy rows now and commit later, and none of their work has any effect on the truth. */
final class Movers {
    private final World world;
    private final Writers writers;

    /** The half of a hand-off that leaves a source. */
    private record Departure(Table cut, Source source, long token, List<LaneRange> ranges, List<Row> rows) {
        HandOff into(Destination destination) {
            long skipped =
                    Math.max(0, ranges.stream().mapToLong(LaneRange::length).sum() - rows.size());
            return new HandOff(cut.name(), source.name(), token, cut.schema().id(), ranges, destination, skipped);
        }

        int[] lanes() {
            return ranges.stream().mapToInt(LaneRange::lane).toArray();
        }
    }

    Movers(World world, Writers writers) {
        this.world = world;
        this.writers = writers;
    }

    Optional<Work> handOff(Dice dice, Table cut, Source source) {
        Departure departure = copy(dice, cut, source);
        if (departure.rows.isEmpty()) {
            boolean fresh = world.isFresh(cut);
            return Optional.of(new Work(
                    "hand off nothing",
                    departure.into(new Destination.Nowhere()),
                    now -> verdict(now, departure, true, fresh),
                    after -> noteHandOff(departure)));
        }
        return source.kind() == SourceKind.LOG && dice.oneIn(2)
                ? dice.source(cut, SourceKind.ROWS).map(target -> toRows(dice, departure, target))
                : dice.source(cut, SourceKind.FILES).map(target -> toFiles(dice, departure, target));
    }

    private Departure copy(Dice dice, Table cut, Source source) {
        int[] lanes = dice.lanes(source);
        List<LaneRange> ranges = new ArrayList<>();
        List<Row> rows = new ArrayList<>();
        for (int lane : lanes) {
            long end = source.lanes().end().get(lane) + dice.slip();
            long from = Math.min(end, source.lanes().start().get(lane) + dice.slip());
            LaneRange range =
                    new LaneRange(lane, from, Math.max(from, end - dice.below(3)), Writers.revisionOf(source, lane));
            ranges.add(range);
            world.stores.read(source, range).forEach(row -> rows.add(row.read(cut.schema(), source)));
        }
        return new Departure(
                cut, source, world.claims.tokenFor(dice, cut.name(), source, ClaimKind.MOVE, lanes), ranges, rows);
    }

    private Work toFiles(Dice dice, Departure departure, Source target) {
        long fileToken = fileToken(dice, departure.token);
        String manifest = write(target, fileToken, departure.rows);
        boolean fresh = world.isFresh(departure.cut);
        return new Work(
                "hand off " + departure.source.kind() + " to files",
                departure.into(new Destination.ToFiles(target.name(), manifest, departure.rows.size())),
                now -> verdict(
                        now,
                        departure,
                        !isAttached(now, target),
                        fresh
                                && fileToken == departure.token
                                && world.isUndisturbed(
                                        now, target, departure.cut.schema().id())),
                after -> noteHandOff(departure));
    }

    private Work toRows(Dice dice, Departure departure, Source target) {
        Table cut = departure.cut;
        int lane = dice.below(target.lanes().count());
        long end = target.lanes().end().get(lane);
        LaneRange range = new LaneRange(lane, end, end + departure.rows.size(), Writers.revisionOf(target, lane));
        long token = world.claims.tokenFor(dice, cut.name(), target, ClaimKind.WRITE, lane);
        boolean fresh = world.isFresh(cut);
        return new Work(
                "hand off log to rows",
                departure.into(new Destination.ToRows(target.name(), token, List.of(range))),
                now -> verdict(
                        now,
                        departure,
                        world.claims.covers(token, cut.name(), target, ClaimKind.WRITE, lane),
                        fresh
                                && world.isUndisturbed(now, target, cut.schema().id())
                                && Writers.extendsLane(now, target, range)),
                after -> {
                    noteHandOff(departure);
                    for (int i = 0; i < departure.rows.size(); i++) {
                        world.stores.revise(
                                target,
                                lane,
                                LaneBounds.revisionAfter(range.revision(), token),
                                end + i,
                                departure.rows.get(i));
                    }
                });
    }

    private void noteHandOff(Departure departure) {
        Truth truth = world.truth(departure.cut.name());
        departure.ranges.forEach(range -> truth.noteHandOff(departure.source.name(), range));
    }

    /** Only a lost claim calls for a refusal here. Any other that the catalog fails to make shows in the rows. */
    private Work.Verdict verdict(Table now, Departure departure, boolean mayArrive, boolean soundArrival) {
        Source source = departure.source;
        return Work.Verdict.of(
                mayArrive
                        && world.claims.covers(departure.token, now.name(), source, ClaimKind.MOVE, departure.lanes()),
                soundArrival
                        && world.isUndisturbed(
                                now, source, departure.cut.schema().id())
                        && departure.ranges.stream()
                                .allMatch(range -> isSound(now.source(source.name()), source, range)));
    }

    private boolean isSound(Source now, Source copied, LaneRange range) {
        int lane = range.lane();
        return range.from() == now.lanes().start().get(lane)
                && range.from() == copied.lanes().start().get(lane)
                && range.to() <= copied.lanes().end().get(lane)
                && !writers.wasCorrected(copied, range);
    }

    /** Rewrites the snapshot and some of the manifests, keeping only the columns that the folder knows of. */
    Work fold(Dice dice, Table cut, Source source) {
        Snapshot base = source.files().snapshot();
        List<String> manifests = source.files().manifests().stream()
                .map(Manifest::path)
                .filter(path -> !dice.oneIn(4))
                .toList();
        List<Row> rows = Stream.concat(Stream.ofNullable(base).map(Snapshot::metadata), manifests.stream())
                .flatMap(path -> world.stores.read(source, path).stream())
                .map(row -> row.read(cut.schema(), source))
                .toList();
        long token = world.claims.tokenFor(dice, cut.name(), source, ClaimKind.WRITE);
        long fileToken = fileToken(dice, token);
        String metadata = write(source, fileToken, rows);
        Long baseId = base == null ? null : base.id();
        boolean sound = world.isFresh(cut) && fileToken == token;
        return new Work(
                manifests.isEmpty() ? "compact" : "fold",
                new Fold(
                        cut.name(),
                        source.name(),
                        token,
                        cut.schema().id(),
                        baseId,
                        manifests,
                        world.stores.unique(),
                        metadata),
                now -> Work.Verdict.of(
                        world.claims.covers(token, cut.name(), source, ClaimKind.WRITE) && !isAttached(now, source),
                        sound
                                && world.isUndisturbed(now, source, cut.schema().id())
                                && Objects.equals(
                                        base, now.source(source.name()).files().snapshot())),
                after -> {});
    }

    private static boolean isAttached(Table now, Source source) {
        return now.find(source.name()).filter(Source::showsAttachedTable).isPresent();
    }

    /** Now and then a writer offers a file that it wrote under an earlier claim, which the collector may take. */
    private long fileToken(Dice dice, long token) {
        return dice.oneIn(15) || token < 1 ? Math.max(1, world.claims.anyToken(dice)) : token;
    }

    private String write(Source target, long token, List<Row> rows) {
        String path = FileToken.prefix(token) + world.stores.unique();
        world.stores.write(target, path, rows);
        return path;
    }
}
