package io.fedcat.stores;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.stores.hold.Board;
import io.fedcat.stores.hold.CopyProofs;
import io.fedcat.stores.hold.Holder;
import io.fedcat.stores.hold.Holds;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.location.Tenancy;
import io.fedcat.stores.propose.LogSample;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * A partitioned append log. Producers need no claim: a record belongs to a table once a publish covers its position.
 *
 * <p>Several tables may read one log. Once a table has {@linkplain #join joined} it, the log keeps every record until that
 * table's collector, too, has let it go. The records are their producers', so {@link #vacate} only ends the table's hold.
 */
public interface LogStore extends LaneStore {
    /**
     * Gives the table a hold on the log, unless it has one. It must come before the table's first publish of each lane.
     *
     * @param schemaId of a cut in which the table has this log
     * @return for each lane, the position below which records may be gone. The table must publish none of those.
     */
    LaneVector join(long schemaId, int lanes);

    /**
     * As {@link #join} or {@link #rejoin}, but the hold may go on boards that many logs share.
     *
     * @param mayShare tells whether all the table's workers know of those. Releases before format level 18 do not.
     */
    default LaneVector join(long schemaId, int lanes, boolean hasPublished, BooleanSupplier mayShare) {
        return hasPublished ? rejoin(schemaId, lanes) : join(schemaId, lanes);
    }

    /**
     * Lets collectors trim the log, until its holds are lost. The table must have joined it.
     *
     * @param areAll is asked whether these are all the tables, of any catalog, that read the log
     * @return whether they are
     */
    boolean permitTrimming(Predicate<List<Holder>> areAll);

    /** The tables, of any catalog, that read the log. It is empty unless a permit says that none is missing. */
    default Optional<List<Holder>> allReaders() {
        return holds().allReaders();
    }

    /** Lets a copy of a log keep its permit, if it knows {@linkplain #allReaders these}. It must come before the copy's first use. */
    default void inheritPermit(List<Holder> readersOfOriginal) {}

    /** What all the tables that read the log need of it. */
    Holds holds();

    /** How far this table's moved records are known to have copies. */
    CopyProofs proofs();

    /** What {@link #join} returns, without taking a hold. */
    LaneVector floor(int lanes);

    /**
     * For each lane, the position from which the table's own holds keep the records. That is below the {@link #floor} if a salvage has kept them.
     *
     * @param takenBy a hold that was taken after this version does not count until a collector has moved it, since it may have come too late
     */
    LaneVector heldFrom(int lanes, long takenBy);

    /** For each lane, the first position that it still has. That is below the {@link #floor} until a trim has been carried out. */
    LaneVector firstPositions(int lanes);

    /**
     * Like {@link #join}, for a table that has published from this log. Holds have been kept for the log then. If they are
     * gone it fails, or makes the log {@linkplain #kept keep} everything, since beginning anew would let a collector trim what other
     * tables need.
     */
    LaneVector rejoin(long schemaId, int lanes);

    /**
     * Makes the log {@linkplain #kept keep} all that a restored table shows and all that follows, if it has records that came after
     * the backup. The table must have joined it. Doing it again does no harm, also after a discard.
     */
    void keepAfterRestore(long restoredAt, LaneBounds shown);

    /**
     * Makes the log {@linkplain #kept keep} what earlier tables of this name held before a restore. The collector of a table that was
     * created after the restore must call it before it collects or vacates.
     */
    void keepHoldsFromBefore(long restoredAt);

    /**
     * For each lane, the position below which a collector has already looked for the copies of the table's moved records.
     *
     * @param attachedIn a version at which the table had this log, the earlier the better
     * @param shown the table's bounds
     * @param known how far the caller knows it already. The result is no lower.
     */
    LaneVector checkedForCopies(long attachedIn, LaneBounds shown, LaneVector known);

    /** For each lane, the first position that the table's hold keeps, if it has a hold. */
    Optional<LaneVector> heldFrom(int lanes);

    /** For a table that has been dropped. One that has only detached the log may attach it again. */
    void forgetCheckedForCopies(long droppedIn);

    /** Spares later collectors that search below the start of these bounds. They could not repeat it, since a row that was deleted is soon gone without a trace. */
    void noteCheckedForCopies(LaneBounds shown);

    /**
     * Makes the log {@linkplain #kept keep} records that were handed off but not copied, and all that follow them.
     *
     * @param version of the catalog that asks
     * @param from for each lane, the first such record, or the largest number
     */
    void keepUncopied(long version, LaneVector from);

    /**
     * For each lane, the first position that the table's keep marks hold back, or the largest number.
     *
     * @param ofRestoresToo whether a restore's marks count, or only those of {@link #keepUncopied}
     */
    LaneVector keptFrom(int lanes, boolean ofRestoresToo);

    /**
     * Lets the collectors trim what is {@linkplain #kept kept}, once it has moved.
     *
     * @param version of the catalog that asks
     */
    void discardKept(long version);

    /**
     * Says, for people, how the log is set to delete records that have not moved, unless its location accepts that. Nothing
     * should be appended then. Publishers and movers must go on, since they rescue what the log still has.
     */
    default Optional<String> retentionRisk() {
        return Optional.empty();
    }

    /**
     * Appends records to a lane, in order and durably. It costs a sync, so pass many at once. If it throws, they may
     * have been appended or not.
     *
     * @param records see {@link io.fedcat.data.row.JsonRecords}
     * @return the position after the last of them
     */
    long append(int lane, List<byte[]> records);

    /** Opens a writer under a name that has never been used. A fence counts only against a writer that was opened before it. */
    LogWriter open(UUID writer);

    /**
     * Stops a writer for good, wherever its process is and whatever it has sent. It must work on a log that is too full to
     * take records, since the trim that would make room may be waiting for it.
     *
     * @param lanes how many the writer may have appended to
     * @return for each of those lanes, a position above every record that the writer has there. {@link #ends} reaches it once
     *     other producers' open transactions have ended.
     */
    LaneVector fence(UUID writer, int lanes);

    /** How many of a table's lanes can take records. A lane for which a topic has no partition yet stays empty. */
    default int writableLanes(int lanes) {
        return lanes;
    }

    /** The notes that are kept beside the log, and that outlive a restore of the catalog. */
    Board board();

    /**
     * For each lane, the position below which its records are durable and will never change, and so may be published.
     *
     * @param lanes how many the table has. A log that has gained more gives them too.
     */
    LaneVector ends(int lanes);

    /** As {@link #ends}, but with the records of open transactions, and those behind them. */
    default LaneVector written(int lanes) {
        return ends(lanes);
    }

    /**
     * Checks that the log is the one that the table published from, and that it still holds what was published. A
     * publisher must publish only the ends that this returns, or its publish could hide a truncation from readers.
     *
     * @throws io.fedcat.data.error.StoreException that says what happened to the log and how to go on
     */
    LogEnds check(LaneBounds published);

    /**
     * As {@link #check}, but a lane that has not grown may go untested. It is for a publisher that has checked once, and that
     * would otherwise read the last record of every idle lane at each poll.
     */
    default LogEnds checkGrownLanes(LaneBounds published) {
        return check(published);
    }

    /**
     * As {@link #checkGrownLanes} for some lanes, with their new records. A remote log may do both in one request, and may then
     * stop short of a lane's end. It does not tell of lanes that the log has gained.
     *
     * @param mostBytes about how much of the heap the records may take
     */
    default LogTail tail(LaneBounds published, List<Integer> lanes, long mostBytes) {
        return LogTail.of(this, published, lanes);
    }

    /** As {@link #tail}. If that leaves records for later, the lanes end at about the same timestamp, so that no record overtakes an older one of another lane. */
    default LogTail tailInStep(LaneBounds published, List<Integer> lanes, long mostBytes) {
        return tail(published, lanes, mostBytes);
    }

    /** As {@link #tail} for all lanes and with no request, if a watch has found all their new records, and no new lane. */
    default Optional<LogTail> tailOf(LogWatch.Finding finding, LaneBounds published) {
        return Optional.empty();
    }

    /** The ends that {@link #checkGrownLanes} would give, for a publisher whose {@linkplain #tail tails} do the checking. */
    default LaneVector endsOfAll(LaneBounds published) {
        return checkGrownLanes(published).end();
    }

    /** @param published goes into the table's hold, so that other tables' collectors can tell if the log was truncated since */
    long collect(Retention retention, LaneBounds published);

    @Override
    default long collect(Retention retention) {
        return collect(retention, LaneBounds.NONE);
    }

    /** Says, for people, which lanes {@link #collect} does not trim, because they hold records that the table never took. */
    List<String> withheld(Retention retention);

    /** Whether a range's revision is one that {@link #check} may have given for its records. */
    default boolean isMarked(LaneRange range) {
        return range.revision() != 0;
    }

    /** Whether its records may name the schemas of their writers. */
    default boolean hasSchemas() {
        return false;
    }

    /** Whether most of its producers' newest records do, so that their consumers could not read plain JSON. */
    default boolean isWrittenWithSchemas() {
        return false;
    }

    /** Whether it may leave positions without a record. If not, one that has no row shows a gap. */
    default boolean skipsPositions() {
        return false;
    }

    /** In a log that skips positions, the first one of a lane from which a position without a record has never had one. */
    default long wholeFrom(int lane) {
        return 0;
    }

    /** Found by {@link java.util.ServiceLoader}. */
    interface Provider extends StoreProvider<LogStore> {
        /** See {@code Stores.sampleLog}. */
        default LogSample sample(Location location, StoreSettings settings) {
            throw new StoreException("expected a topic, as in kafka://HOST:PORT/TOPIC; found another kind of log");
        }

        /** Watches a log together with all the others on its servers, and does not block. It is empty if each must be polled. */
        default Optional<LogWatch> watch(
                Location location, StoreSettings settings, LaneBounds published, LogWatch.Listener listener) {
            return Optional.empty();
        }

        /** See {@code Stores.listLogs}. */
        default List<String> list(Location pattern, StoreSettings settings) {
            throw new StoreException("expected topics, as in kafka://HOST:PORT/PREFIX*; found another kind of log");
        }

        /**
         * Sees that a table has its hold on boards that many logs share, and does not block. All the table's workers must know of those.
         *
         * @param needsPublisher is called if only {@link LogStore#join} can do that. It must not block.
         * @return what ends this, though not the hold
         */
        default Runnable keepJoined(Tenancy tenancy, StoreSettings settings, long schemaId, Runnable needsPublisher) {
            needsPublisher.run();
            return () -> {};
        }

        /** See {@code Stores.inspectLog}. */
        default Optional<ExistingLog> inspect(Location location, StoreSettings settings) {
            return Optional.empty();
        }
    }
}
