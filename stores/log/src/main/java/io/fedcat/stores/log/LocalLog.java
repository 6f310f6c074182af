package io.fedcat.stores.log;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.Reserve;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.stores.LaneStore;
import io.fedcat.stores.LogEnds;
import io.fedcat.stores.LogErrors;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.LogWriter;
import io.fedcat.stores.hold.Board;
import io.fedcat.stores.hold.CopyProofs;
import io.fedcat.stores.hold.Holder;
import io.fedcat.stores.hold.Holds;
import io.fedcat.stores.hold.MirroredFloors;
import io.fedcat.stores.hold.TrimLimit;
import io.fedcat.stores.location.Tenancy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A log with a directory of segments for each lane. Processes share it without locks, so that a frozen one holds up
 * nobody; {@link Frame} says how. No file stays open between calls, so a deleted segment's space is really free.
 */
final class LocalLog implements LogStore {
    private static final Pattern LANE_DIRECTORY = Pattern.compile("lane-(\\d{1,5})");

    private final Tenancy tenancy;
    private final Path directory;
    private final long segmentBytes;
    private final DirectoryBoard board;
    private final Watermark watermark;
    private final Holds holds;
    private final CopyProofs proofs;
    private final IdentityFile identityFile;
    private final LogErrors errors;
    private final Map<Integer, Lane> lanes = new ConcurrentHashMap<>();

    /** The identity of the log whose files {@link #lanes} remember. */
    private @Nullable String seen;

    LocalLog(Tenancy tenancy, long segmentBytes) {
        this.tenancy = tenancy;
        this.directory = tenancy.location().path();
        this.segmentBytes = segmentBytes;
        this.identityFile = new IdentityFile(directory);
        this.errors = new LogErrors(tenancy);
        this.board = new DirectoryBoard(directory.resolve("holds"), identityFile::place);
        this.holds = new Holds(
                new MirroredFloors(board, new DirectoryBoard(directory.resolve("floors"))),
                new DirectoryBoard(directory.resolve("roster")),
                Optional.of(new BoardWithSpare(
                        new DirectoryBoard(directoryOf(0).resolve("readers")),
                        new DirectoryBoard(directory.resolve("readers")))),
                tenancy.catalogId());
        this.watermark = new Watermark(board, tenancy.location(), holds::withdrawPermit, this::checkWithoutWatermark);
        this.proofs = new CopyProofs(holds, tenancy, this::check);
    }

    /** Only an earlier release can have permitted such a log, and nothing tells it from a copy that lacks a reader. */
    private void checkWithoutWatermark() {
        if (holds.isPermitted() && watermark.isAbsent()) {
            holds.withdrawPermit();
        }
    }

    @Override
    public LaneVector join(long schemaId, int count) {
        requireSameLog();
        identityFile.create();
        keepAllIfBlank(schemaId);
        if (holds.isHeldBy(tenancy.table())) {
            watermark.check();
        } else {
            watermark.checkAndRenew();
        }
        holds.floors().lowerOutdatedFloors(this::hasLost);
        LaneVector floor = holds.take(tenancy.table(), schemaId, count);
        noteHold();
        return orFirstPositions(floor);
    }

    @Override
    public LaneVector rejoin(long schemaId, int count) {
        requireSameLog();
        holds.keepAllIfForgotten(tenancy.table(), schemaId);
        return join(schemaId, count);
    }

    @Override
    public boolean permitTrimming(Predicate<List<Holder>> areAll) {
        requireSameLog();
        watermark.check();
        return holds.permitTrimming(areAll);
    }

    @Override
    public Optional<List<Holder>> allReaders() {
        requireSameLog();
        watermark.check();
        return holds.allReaders();
    }

    @Override
    public void inheritPermit(List<Holder> readersOfOriginal) {
        requireSameLog();
        if (holds.allReaders().filter(own -> own.containsAll(readersOfOriginal)).isPresent()) {
            watermark.checkAsACopy();
        }
    }

    @Override
    public Holds holds() {
        return holds;
    }

    @Override
    public CopyProofs proofs() {
        return proofs;
    }

    /** A log gets its permit with its first hold. */
    private void noteHold() {
        holds.permitTrimmingIfNew(() -> !identityFile.hasHadAHold());
        identityFile.noteHold();
    }

    private void keepAllIfBlank(long version) {
        if (identityFile.hasHadAHold()) {
            holds.keepAllIfBlank(tenancy.table(), version);
        }
    }

    @Override
    public LaneVector floor(int count) {
        requireSameLog();
        return orFirstPositions(holds.floors().floor(count));
    }

    @Override
    public LaneVector heldFrom(int count, long takenBy) {
        requireSameLog();
        return holds.heldFrom(tenancy.table(), count, takenBy);
    }

    /** A floor is taken down once it has been carried out, so the lanes must be looked at after it. */
    private LaneVector orFirstPositions(LaneVector floor) {
        LaneVector first = firstPositions(floor.size());
        return LaneVector.of(IntStream.range(0, floor.size())
                .mapToLong(lane -> Math.max(floor.get(lane), first.get(lane)))
                .toArray());
    }

    @Override
    public LaneVector firstPositions(int count) {
        long[] first = new long[count];
        try {
            for (int lane = 0; lane < count; lane++) {
                first[lane] = lane(lane).first();
            }
        } catch (IOException e) {
            throw new StoreException("could not find the starts of the log in " + directory, e);
        }
        return LaneVector.of(first);
    }

    private boolean hasLost(int lane, long position, long mark) {
        try {
            return lane(lane).end() < position || FrameMark.isContradicted(lane(lane), mark);
        } catch (IOException e) {
            throw new StoreException("could not check " + lane(lane), e);
        }
    }

    private long markAt(int lane, long position) {
        try {
            return FrameMark.at(lane(lane), position);
        } catch (IOException e) {
            throw new StoreException("could not read " + lane(lane), e);
        }
    }

    @Override
    public long append(int lane, List<byte[]> records) {
        return append(lane, records, () -> {});
    }

    @Override
    public LogWriter open(UUID writer) {
        requireSameLog();
        WriterFile file = new WriterFile(directory, writer);
        file.create();
        return new LocalWriter(this, file);
    }

    @Override
    public LaneVector fence(UUID writer, int count) {
        requireSameLog();
        new WriterFile(directory, writer).delete();
        long[] ends = new long[count];
        try {
            for (int lane = 0; lane < count; lane++) {
                ends[lane] = lane(lane).changeTail();
            }
        } catch (IOException e) {
            throw new StoreException("could not fence a writer of the log in " + directory, e);
        }
        return LaneVector.of(ends);
    }

    @Override
    public Board noticeBoard() {
        // A post would succeed on any disk.
        requireSameLog();
        return board;
    }

    @Override
    public Board board() {
        return board;
    }

    long append(int lane, List<byte[]> records, Runnable requireUnfenced) {
        requireSameLog();
        if (!records.isEmpty()) {
            new Reserve(directory).setAside();
        }
        try {
            return records.isEmpty() ? lane(lane).end() : lane(lane).append(records, requireUnfenced);
        } catch (IOException e) {
            throw new StoreException("could not append to " + lane(lane), e);
        }
    }

    @Override
    public LaneVector ends(int count) {
        try {
            BitSet written = lanesOnDisk();
            long[] ends = new long[Math.max(count, written.length())];
            for (int lane = written.nextSetBit(0); lane >= 0; lane = written.nextSetBit(lane + 1)) {
                ends[lane] = lane(lane).end();
            }
            return LaneVector.of(ends);
        } catch (IOException e) {
            throw new StoreException("could not find the ends of the log in " + directory, e);
        }
    }

    @Override
    public LogEnds check(LaneBounds published) {
        return check(published, true);
    }

    @Override
    public LogEnds checkGrownLanes(LaneBounds published) {
        return check(published, false);
    }

    private LogEnds check(LaneBounds published, boolean idleLanesToo) {
        String identity = requireSameLog();
        LaneVector ends = ends(published.count());
        long[] revisions = new long[ends.size()];
        try {
            for (int lane = 0; lane < published.count(); lane++) {
                long end = published.end().get(lane);
                if (ends.get(lane) < end) {
                    throw errors.truncated(lane, end, "that it ends at " + ends.get(lane));
                }
                revisions[lane] = published.revisionOf(lane);
                if (ends.get(lane) > end || (idleLanesToo && end > 0 && !FrameMark.covers(revisions[lane], end))) {
                    // The new mark is taken first, so that it cannot be of a log that was truncated after the check.
                    revisions[lane] = FrameMark.at(lane(lane), ends.get(lane));
                }
                if (ends.get(lane) > end || idleLanesToo) {
                    requireMark(lane, published.revisionOf(lane));
                }
                if (idleLanesToo) {
                    requireUntrimmed(lane, published.start().get(lane));
                }
            }
        } catch (IOException e) {
            throw new StoreException("could not check the log in " + directory, e);
        }
        return new LogEnds(identity, ends, LaneVector.of(revisions));
    }

    @Override
    public BatchReader batches(LaneRange range, Projection columns) {
        if (range.length() > 0) {
            requireSameLog();
        }
        RangeReader records = new RangeReader(lane(range.lane()), range, columns.decoded(), () -> {
            requireSameLog();
            requireMark(range.lane(), range.revision());
        });
        return columns.rowsOf(BatchReader.of(columns.decoded().types(), range.length(), records));
    }

    @Override
    public boolean isMarked(LaneRange range) {
        return FrameMark.endOf(range.revision()) >= range.to();
    }

    @Override
    public long positionAt(LaneRange range, Instant time) {
        requireSameLog();
        try {
            long position = lane(range.lane())
                    .positionAt(range.from(), range.to(), time.toEpochMilli(), LaneStore.latestPlausibleMs(time));
            return Math.max(range.from(), Math.min(position, range.to()));
        } catch (IOException e) {
            throw new StoreException("could not read " + lane(range.lane()), e);
        }
    }

    @Override
    public long collect(Retention retention, LaneBounds published) {
        LaneVector start = tenancy.lowest(retention, Retention.Store::start);
        if (start.size() == 0) {
            return 0;
        }
        requireSameLog();
        try {
            if (published.revision().size() > 0) {
                holds.keepAllIfForgotten(tenancy.table(), retention.version());
            } else {
                keepAllIfBlank(retention.version());
            }
            watermark.check();
            holds.move(tenancy.table(), retention.version(), start, published);
            noteHold();
            LaneVector limit = trimLimit(retention).below();
            LaneVector unheld = firstPositions(limit.size()).hasReached(limit)
                    ? LaneVector.EMPTY
                    : holds.trimmable(limit, this::markAt);
            long freed = 0;
            for (int lane = 0; lane < unheld.size(); lane++) {
                freed += lane(lane).trim(unheld.get(lane));
            }
            holds.floors().removeFloorsReachedBy(firstPositions(limit.size()));
            return freed;
        } catch (IOException e) {
            throw new StoreException("could not trim the log in " + directory, e);
        }
    }

    @Override
    public void keepAfterRestore(long restoredAt, LaneBounds shown) {
        requireSameLog();
        holds.keepMarks().keepAfterRestore(tenancy.table(), restoredAt, shown, () -> ends(shown.count()));
    }

    @Override
    public void keepHoldsFromBefore(long restoredAt) {
        holds.keepMarks().keepHoldsFromBefore(tenancy.table(), restoredAt);
    }

    @Override
    public LaneVector checkedForCopies(long attachedIn, LaneBounds shown, LaneVector known) {
        return proofs.checked(attachedIn, shown, known);
    }

    @Override
    public Optional<LaneVector> heldFrom(int count) {
        return proofs.heldFrom(count);
    }

    @Override
    public void forgetCheckedForCopies(long droppedIn) {
        proofs.forget(droppedIn);
    }

    @Override
    public void noteCheckedForCopies(LaneBounds shown) {
        proofs.note(shown);
    }

    @Override
    public void keepUncopied(long version, LaneVector from) {
        holds.keepMarks().keepUncopied(tenancy.table(), version, from);
    }

    @Override
    public List<String> kept() {
        return holds.keepMarks().kept(tenancy.table());
    }

    @Override
    public LaneVector keptFrom(int count, boolean ofRestoresToo) {
        return holds.keepMarks().keptFrom(tenancy.table(), count, ofRestoresToo);
    }

    @Override
    public void discardKept(long version) {
        holds.keepMarks().discardKept(tenancy.table(), version);
    }

    @Override
    public List<String> withheld(Retention retention) {
        return trimLimit(retention).withheld();
    }

    @Override
    public long vacate(Retention.Departed source) {
        holds.release(tenancy.table(), source.version() - 1);
        return 0;
    }

    @Override
    public void close() {}

    /** Returns the log's identity. */
    private @Nullable String requireSameLog() {
        // The file is read outside the lock, or the readers of all lanes would take turns.
        String found = identityFile.read();
        errors.requireIdentity(found);
        synchronized (this) {
            if (!Objects.equals(found, seen)) {
                lanes.clear();
                seen = found;
            }
        }
        return found;
    }

    private void requireUntrimmed(int lane, long start) throws IOException {
        long first = lane(lane).first();
        if (first > start) {
            throw errors.deleted(lane, start, first);
        }
    }

    private void requireMark(int lane, long mark) {
        try {
            if (FrameMark.isContradicted(lane(lane), mark)) {
                long published = FrameMark.endOf(mark);
                long end = lane(lane).end();
                throw errors.truncated(
                        lane, published, end < published ? "that it ends at " + end : "other records there");
            }
        } catch (IOException e) {
            throw new StoreException("could not check " + lane(lane), e);
        }
    }

    private TrimLimit trimLimit(Retention retention) {
        LaneVector first = firstPositions(tenancy.attachedAt(retention).size());
        return TrimLimit.of(tenancy, retention, first, holds, this::check);
    }

    /** Producers, and other tables, may write to more lanes than this table has. */
    private BitSet lanesOnDisk() throws IOException {
        return Disk.list(directory).stream()
                .map(entry -> LANE_DIRECTORY.matcher(entry.getFileName().toString()))
                .filter(Matcher::matches)
                .mapToInt(name -> Integer.parseInt(name.group(1)))
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }

    private Lane lane(int number) {
        return lanes.computeIfAbsent(number, unused -> new Lane(directoryOf(number), segmentBytes));
    }

    private Path directoryOf(int lane) {
        return directory.resolve("lane-" + lane);
    }
}
