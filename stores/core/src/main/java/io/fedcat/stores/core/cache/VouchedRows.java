package io.fedcat.stores.core.cache;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.OutOfReachException;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.Chunk;
import io.fedcat.stores.cached.ChunkSchema;
import io.fedcat.stores.cached.LaneRanges;
import io.fedcat.stores.cached.Positions;
import io.fedcat.stores.cached.Sieve;
import io.fedcat.stores.cached.Voucher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds which rows of signed files one source of a cut shows. It believes only vouchers and the row store, and no index or head. It is
 * safe for any number of threads.
 */
final class VouchedRows {

    /** The positions of a range at which a file's rows are not those of the range's revision. */
    record Outdated(LaneRange range, Positions positions) {}

    private record LaneRevision(int lane, long revision) {}

    private final Stores stores;
    private final Table table;
    private final Source source;
    private final ChunkSchema schema;
    private final String identity;
    private final Map<LaneRevision, Optional<Positions>> differences = new ConcurrentHashMap<>();
    private volatile @Nullable OutOfReachException unreached;

    VouchedRows(Stores stores, Table table, Source source) {
        this.stores = stores;
        this.table = table;
        this.source = source;
        this.schema = ChunkSchema.of(table, source, TableCache.requireHome(table));
        this.identity = schema.identity();
    }

    /**
     * The file as an honest index of this cut would list it.
     *
     * @param earlier what other cuts have found for each of the voucher's ranges. It is brought up to date.
     */
    Optional<Chunk> chunkOf(CacheDirectory.Signed signed, Map<LaneRange, Outdated> earlier) {
        Voucher voucher = signed.voucher();
        return (voucher.schema().equals(identity) ? Optional.of(schema) : voucher.columns())
                .filter(then ->
                        then.source().equals(schema.source()) && then.store().equals(schema.store()))
                .map(then -> new Chunk(signed.file(), then, voucher.ranges(), voucher.sieve()))
                .map(chunk -> source.kind() == SourceKind.LOG ? chunk : atTheCut(chunk, voucher.staged(), earlier));
    }

    /** Whether the file has each row that the cut shows at the selected positions, and no other row there. */
    boolean bearOut(Voucher voucher, CacheDirectory.Selection wanted) {
        List<Chunk> chunk = chunkOf(new CacheDirectory.Signed(wanted.file(), voucher), new HashMap<>()).stream()
                .toList();
        return voucher.omissions().areDeadIn(() -> stores.deadRows().of(table), source, wanted.ranges())
                && SourceCover.sameSchema(table, source, TableCache.requireHome(table), chunk).stream()
                        .anyMatch(use -> includes(use, wanted));
    }

    private static boolean includes(SourceCover.Use use, CacheDirectory.Selection wanted) {
        Positions own = use.sieve().positions();
        Positions theirs = wanted.sieve().positions();
        if (use.sieve().isPatch()) {
            return wanted.sieve().isPatch() && theirs.minus(own).isEmpty();
        }
        return !wanted.sieve().isPatch()
                && wanted.ranges().stream().allMatch(new LaneRanges(use.ranges())::containsAll)
                && own.within(wanted.ranges()).minus(theirs).isEmpty();
    }

    private Chunk atTheCut(Chunk signed, Voucher.Staged staged, Map<LaneRange, Outdated> earlier) {
        List<Outdated> known = new ArrayList<>();
        for (LaneRange range : signed.ranges()) {
            if (range.lane() >= source.lanes().count()) {
                continue;
            }
            LaneRange shown =
                    LaneRange.shownBy(source, range.lane()).onFrom(range.from()).upTo(range.to());
            if (shown.length() <= 0) {
                continue;
            }
            Optional<Outdated> found = Optional.ofNullable(earlier.get(range))
                    .flatMap(then -> outdatedSince(then, shown))
                    .or(() -> outdated(shown, range.revision(), signed.sieve(), staged))
                    .map(positions -> new Outdated(shown, positions));
            found.ifPresent(known::add);
            found.filter(any -> Math.max(range.revision(), staged.revisionIn(range)) <= shown.revision())
                    .ifPresent(now -> earlier.merge(
                            range, now, (then, same) -> then.range.revision() > shown.revision() ? then : now));
        }
        List<LaneRange> ranges = known.stream().map(Outdated::range).toList();
        Positions outdated = Positions.union(known.stream().map(Outdated::positions));
        return signed.sieve().isPatch()
                ? Patches.narrowed(
                        signed, signed.sieve().positions().within(ranges).minus(outdated), source.lanes()::revisionOf)
                : new Chunk(signed.file(), signed.schema(), ranges, signed.positions(), Sieve.withHoles(outdated));
    }

    /** This spares a count of the rows once the store has collected the revision at which they were signed. */
    private Optional<Positions> outdatedSince(Outdated then, LaneRange shown) {
        return then.range.from() > shown.from() || then.range.to() < shown.to()
                ? Optional.empty()
                : differences(shown, then.range.revision())
                        .filter(changed -> then.range.revision() <= shown.revision() || changed.isEmpty())
                        .map(changed -> then.positions.within(List.of(shown)).plus(changed));
    }

    /** It is empty if the store cannot tell. */
    private Optional<Positions> outdated(LaneRange shown, long revision, Sieve sieve, Voucher.Staged staged) {
        Positions corrected = staged.positions().within(List.of(shown));
        if (corrected.isEmpty()) {
            return changedSince(shown, revision);
        }
        Optional<Positions> ofCorrected = notAsStaged(shown, staged.revision(), corrected);
        return sieve.isPatch()
                ? ofCorrected
                : ofCorrected.flatMap(some -> changedSince(shown, revision)
                        .map(changed -> changed.minus(corrected).plus(some)));
    }

    /** A write that was never committed is in no chain of revisions, and no row that the cut shows is from it. */
    private Optional<Positions> notAsStaged(LaneRange shown, long staged, Positions corrected) {
        if (staged > shown.revision()) {
            return Optional.of(corrected);
        }
        return differences(shown, staged)
                .map(corrected::alsoIn)
                .or(() -> writtenAfter(shown, staged - 1)
                        .flatMap(since -> writtenAfter(shown, staged).map(since::minus))
                        .map(corrected::minus));
    }

    private Optional<Positions> changedSince(LaneRange shown, long revision) {
        return differences(shown, revision).or(() -> writtenAfter(shown, revision));
    }

    private Optional<Positions> differences(LaneRange shown, long revision) {
        if (revision == shown.revision()) {
            return Optional.of(Positions.NONE);
        }
        LaneRevision key = new LaneRevision(shown.lane(), revision);
        // No lock is held meanwhile, since the store may hang.
        if (!differences.containsKey(key)) {
            differences.put(
                    key, ask(shown, () -> store().differences(LaneRange.shownBy(source, shown.lane()), revision)));
        }
        return differences.getOrDefault(key, Optional.empty()).map(all -> all.within(List.of(shown)));
    }

    /** A repair may have put a row back to an earlier version, which would pass for unchanged. */
    private Optional<Positions> writtenAfter(LaneRange shown, long revision) {
        if (revision > shown.revision()) {
            return Optional.empty();
        }
        return ask(shown, () -> store().writtenAfter(shown, revision)).filter(any -> {
            long repaired = store().lastRepair(shown.lane());
            return repaired <= revision || repaired > shown.revision();
        });
    }

    /** A store that was out of reach for one file is not waited for again for the next. */
    private Optional<Positions> ask(LaneRange range, Supplier<List<Long>> question) {
        OutOfReachException earlier = unreached;
        if (earlier != null) {
            throw earlier;
        }
        try {
            return Optional.of(Positions.of(range.lane(), question.get()));
        } catch (MissingDataException cannotTell) {
            return Optional.empty();
        } catch (OutOfReachException e) {
            unreached = e;
            throw e;
        }
    }

    private RowStore store() {
        return stores.rows(table, source);
    }
}
