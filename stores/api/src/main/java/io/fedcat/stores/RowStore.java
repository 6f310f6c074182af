package io.fedcat.stores;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.OriginRun;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneBounds;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * A store of rows that can be corrected. It keeps old revisions for pinned cuts, and adds and drops its physical columns
 * by itself. Each table has its own rows, even if several name one location.
 */
public interface RowStore extends LaneStore {
    /**
     * Stages a lane's next revision. In one transaction it checks the writer, erases whatever was staged above the
     * committed revision, and stores the new rows. A publish, correction or hand-off then makes them visible.
     *
     * @param columns all of the table's columns, in which the rows have their values
     * @throws io.fedcat.data.error.FencedException if the lane has seen this token or a later one, or later bounds
     * @throws io.fedcat.data.error.MisfitException if a row does not fit the columns
     * @throws io.fedcat.data.error.MissingDataException if the store has lost the committed revision
     */
    default void stage(Revision revision, Projection columns) {
        stage(revision, columns, bytes -> false);
    }

    /**
     * As {@link #stage(Revision, Projection)}, and gives the rows that it added or corrected, as a scan will read them.
     *
     * @param mayHold is asked for the bytes of heap that they take. Once it refuses, the result is empty.
     */
    Optional<List<Batch>> stage(Revision revision, Projection columns, LongPredicate mayHold);

    /**
     * Notes that the catalog has saved a lane's revision. Otherwise the lane cannot tell its last write from an abandoned one, and
     * would erase it for a catalog that has gone back to an older state.
     */
    void confirm(int lane, long revision);

    /**
     * For each lane that the store has, the newest revision that is known to have been saved. What was saved before a restore does
     * not count.
     *
     * @param version of the caller's catalog. A lane that a later restore has taken over says nothing about it.
     */
    Map<Integer, Long> confirmedRevisions(long version);

    /**
     * The rows of a range that have one of these keys, found through an index. Nothing makes keys unique, so a key may have several.
     *
     * @param columns they must include every key column
     * @param keys all different, each with the values of the key columns in the order of {@code columns}
     */
    List<Row> findAll(LaneRange range, Projection columns, Collection<? extends List<?>> keys);

    default List<Row> find(LaneRange range, Projection columns, List<?> key) {
        return findAll(range, columns, List.of(key));
    }

    /**
     * Makes every lane of the store a restored catalog's, also those that the table does not have. It only shuts out older
     * catalogs, and erases nothing, so a newer backup can still be restored. A lane stays as it was found until its first
     * staging or salvage, which {@linkplain #kept keeps} a copy of what it erases. Doing it again does no harm.
     *
     * @param token above all of the old catalog's, and below all of the new one's
     * @param shown the restored table's bounds
     */
    void takeOver(long token, LaneBounds shown);

    /** As {@link #collect(Retention)}, but it leaves the fields that pass the test, though no retained version maps them. */
    long collect(Retention retention, Predicate<String> spares);

    @Override
    default long collect(Retention retention) {
        return collect(retention, field -> false);
    }

    /** The first position of a lane that the collector has left, or the largest number if the lane does not exist. */
    long firstPosition(int lane);

    /**
     * The origins of the rows that the store has of a short range, in any order. It checks nothing, and leaves out what is gone.
     *
     * @param deletedToo whether to give the rows that only earlier revisions show too, until they are collected
     */
    List<OriginRun> origins(LaneRange range, boolean deletedToo);

    /**
     * As {@link #origins}, but with values. A version that does not fit the columns has none, and a damaged one is left out.
     *
     * @param earlierToo whether to give the versions that only earlier revisions show too, until they are collected
     */
    void forEachVersion(LaneRange range, boolean earlierToo, Projection columns, Consumer<Row> action);

    /**
     * {@linkplain #kept Keeps} a copy of a range in which there are rows that were handed off but not copied.
     *
     * @param version of the catalog that asks
     */
    void keepUncopied(long version, LaneRange range);

    /** The ranges of those copies, until a discard. */
    List<LaneRange> uncopied();

    /**
     * Deletes what is {@linkplain #kept kept}, and lets the collector into the lanes that are as a restore found them.
     *
     * @param version of the catalog that asks
     * @param shown the table's bounds. They have no lanes if the source has departed.
     * @param mapping the source's fields
     * @throws io.fedcat.data.error.FencedException if a later restore has taken the store over
     */
    void discardKept(long version, LaneBounds shown, List<Field> mapping);

    /**
     * Reads the versions of rows that are {@linkplain #kept kept}, or will be once a restored table takes the store over, and the
     * deletions that the store still knows of. It changes nothing, and may give a version twice.
     *
     * @param shown the table's bounds. They have no lanes if the source has departed, and then every version is read.
     * @param movedToo whether to read the rows that have been handed off too
     */
    void readKept(LaneBounds shown, boolean movedToo, KeptRows into);

    /**
     * Checks that the store has a committed revision, without reading its rows.
     *
     * @throws io.fedcat.data.error.MissingDataException if it does not, as after a failover to a standby that lagged
     */
    void requireRevision(int lane, long revision);

    /**
     * Checks that a lane has lost no write up to the range's revision, and that it holds the range, by counting its rows. A
     * revision that the collector has passed is not lost, so an empty range passes even then.
     *
     * @throws io.fedcat.data.error.MissingDataException if it does not
     */
    void requireHeld(LaneRange range);

    /**
     * The positions of a range whose rows were corrected or deleted between the range's revision and another committed one,
     * which may be earlier or later. The cost depends on the number of corrections, not of rows.
     *
     * @throws io.fedcat.data.error.MissingDataException if the store cannot tell, because it lacks one of the revisions or the
     *     lane was salvaged between them
     */
    List<Long> differences(LaneRange range, long otherRevision);

    /**
     * The positions of a range whose rows, or deletions, were written by a later revision than this one, which need not exist. Unlike
     * {@link #differences} it needs no old revision, and costs as much as counting the rows.
     */
    List<Long> writtenAfter(LaneRange range, long revision);

    /**
     * Stages a revision that holds whatever is left of a lane that has lost writes or has damaged rows. A publish of no rows
     * then makes it visible. Every position whose row cannot be read becomes a deleted row, and so does one
     * whose correction the restore of an older backup has undone. A copy of all that it erases is
     * {@linkplain #kept kept}.
     *
     * @param token of the write claim on the lane
     * @param level the catalog's
     * @param shown all that the lane should show, read after the claim was granted
     * @param shared what to go on from, as far as the lane has it. It is {@code shown}, or what a backup showed of that if the
     *     lane's later revisions are a lost catalog's.
     * @param keepLastWrite whether to keep the last staging that reached the store, if the committed revision is lost. The
     *     store cannot tell whether that staging was committed.
     * @param columns all of the table's columns
     * @param unwanted the positions of those {@linkplain #readSurvivors survivors} that the table has elsewhere, or gave up
     *     before. They are given up too.
     * @return the positions that were given up
     */
    Set<Long> salvage(
            long token,
            FormatLevel level,
            LaneRange shown,
            LaneRange shared,
            boolean keepLastWrite,
            Projection columns,
            Set<Long> unwanted);

    /** A salvage of a lane whose rows and revisions are all the table's own. It returns how many positions were given up. */
    default long salvage(long token, LaneRange shown, boolean keepLastWrite, Projection columns) {
        return salvage(token, FormatLevel.NEWEST, shown, shown, keepLastWrite, columns, Set.of())
                .size();
    }

    /** The revision that a {@link #salvage} of the lane would go on from. It is 0 if the lane does not exist. */
    long survivingRevision(LaneRange shown, boolean keepLastWrite);

    /** Streams the rows that a {@link #salvage} of the lane would keep. */
    RowReader readSurvivors(LaneRange shown, boolean keepLastWrite, Projection columns);

    /**
     * The last staging that reached a lane which has lost its committed revision, if only the catalog can tell whether that
     * staging was committed. It is what {@link #salvage} keeps or erases, as it is told.
     */
    Optional<LastWrite> lastWriteInDoubt(LaneRange shown);

    /**
     * @param token of the claim that it was staged under, or 0 if that claim may have made an earlier commit too
     * @param changes how many rows it added, corrected or deleted
     */
    record LastWrite(long token, long changes) {}

    /** The directory or schema that holds a lane, for an operator who must put it back from another copy. */
    String placeOf(int lane);

    /** The token under which a lane last gave up committed writes, by a salvage or a restore. It is 0 if the lane never has. */
    long lastRepair(int lane);

    /** Found by {@link java.util.ServiceLoader}. */
    interface Provider extends StoreProvider<RowStore> {}
}
