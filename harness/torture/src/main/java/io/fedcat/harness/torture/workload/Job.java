package io.fedcat.harness.torture.workload;

import io.fedcat.model.change.Change;
import io.fedcat.model.change.Correct;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.Seal;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/** A piece of work on one lane of a paper table. */
record Job(Kind kind, TableName table, int lane) {
    enum Kind {
        PUBLISH_LOG(Tables.LOG, ClaimKind.WRITE),
        PUBLISH_ROWS(Tables.ROWS, ClaimKind.WRITE),
        CORRECT(Tables.ROWS, ClaimKind.WRITE),
        LOG_TO_FILES(Tables.LOG, ClaimKind.MOVE),
        LOG_TO_ROWS(Tables.LOG, ClaimKind.MOVE),
        ROWS_TO_FILES(Tables.ROWS, ClaimKind.MOVE),
        FOLD(Tables.FILES, ClaimKind.WRITE);

        private final String source;
        private final ClaimKind claim;

        Kind(String source, ClaimKind claim) {
            this.source = source;
            this.claim = claim;
        }
    }

    private static final int MAX_ROWS = 20;

    static Job any(TableName table, Random random) {
        Kind kind = Dice.any(List.of(Kind.values()), random);
        return new Job(kind, table, random.nextInt(lanesOf(kind)));
    }

    /** The same work on the next lane, which its claim may not cover. */
    Job astray() {
        return new Job(kind, table, (lane + 1) % lanesOf(kind));
    }

    /** Some claims take in a second lane, so that takeovers overlap them in part. */
    List<AcquireClaim> claims(String holder, long ttlMs, boolean force, Random random) {
        LaneSet lanes =
                kind == Kind.FOLD ? LaneSet.NONE : LaneSet.of(lane, Dice.oneIn(3, random) ? astray().lane : lane);
        AcquireClaim own = new AcquireClaim(table, kind.source, kind.claim, lanes, holder, ttlMs, force);
        return kind == Kind.LOG_TO_ROWS
                ? List.of(
                        own,
                        new AcquireClaim(
                                table, Tables.ROWS, ClaimKind.WRITE, LaneSet.of(rowLane()), holder, ttlMs, force))
                : List.of(own);
    }

    /** The change to make next, if the table has anything to do it to. */
    Optional<Change> change(Table seen, long schemaId, List<Long> tokens, Random random) {
        long token = tokens.get(0);
        if (kind == Kind.FOLD) {
            return Optional.of(fold(seen.source(Tables.FILES).files(), schemaId, token, random));
        }
        LaneRange all = visible(seen.source(kind.source), lane);
        if (kind == Kind.PUBLISH_LOG || kind == Kind.PUBLISH_ROWS) {
            return Optional.of(
                    new Publish(table, kind.source, token, schemaId, extend(all, 1 + random.nextInt(MAX_ROWS))));
        }
        if (all.from() == all.to()) {
            return Optional.empty();
        }
        long rows = 1 + random.nextLong(all.to() - all.from());
        if (kind == Kind.CORRECT) {
            // Near the watermark, and now and then below it, since that is where movers are.
            long position = Math.max(0, all.from() + Math.min(rows, 5) - 1 - (Dice.oneIn(10, random) ? 3 : 0));
            return Optional.of(new Correct(
                    table, kind.source, token, schemaId, lane, all.to(), all.revision(), List.of(position)));
        }
        if (kind == Kind.ROWS_TO_FILES && Dice.oneIn(5, random)) {
            return Optional.of(new Seal(table, kind.source, token, lane, all.from() + rows));
        }
        Destination into = kind == Kind.LOG_TO_ROWS
                ? new Destination.ToRows(
                        Tables.ROWS, tokens.get(1), extend(visible(seen.source(Tables.ROWS), rowLane()), rows))
                : new Destination.ToFiles(Tables.FILES, file(token, random), rows);
        LaneRange leaving = new LaneRange(lane, all.from(), all.from() + rows, all.revision());
        return Optional.of(new HandOff(table, kind.source, token, schemaId, List.of(leaving), into));
    }

    private Fold fold(FileBounds files, long schemaId, long token, Random random) {
        Long base = files.snapshot() == null ? null : files.snapshot().id();
        List<String> manifests = files.manifests().stream()
                .map(Manifest::path)
                .filter(path -> !Dice.oneIn(5, random))
                .toList();
        return new Fold(
                table,
                Tables.FILES,
                token,
                schemaId,
                base,
                manifests,
                random.nextLong(Long.MAX_VALUE),
                file(token, random));
    }

    private int rowLane() {
        return lane % Tables.ROW_LANES;
    }

    private static int lanesOf(Kind kind) {
        return kind.source.equals(Tables.LOG) ? Tables.PAPER_LOG_LANES : Tables.ROW_LANES;
    }

    private static LaneRange visible(Source source, int lane) {
        LaneBounds bounds = source.lanes();
        long revision = source.kind() == SourceKind.ROWS ? bounds.revision().get(lane) : 0;
        return new LaneRange(lane, bounds.start().get(lane), bounds.end().get(lane), revision);
    }

    private static List<LaneRange> extend(LaneRange visible, long rows) {
        return List.of(new LaneRange(visible.lane(), visible.to(), visible.to() + rows, visible.revision()));
    }

    private static String file(long token, Random random) {
        return FileToken.prefix(token) + Long.toHexString(random.nextLong());
    }
}
