package io.fedcat.stores;

import io.fedcat.data.file.ColumnRanges;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.file.Seal;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.schema.RowLayout;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.stores.attach.ExistingTable;
import io.fedcat.stores.attach.SumFiles;
import io.fedcat.stores.attach.SumReader;
import io.fedcat.stores.bad.BadRecordFiles;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.MovingFile;
import io.fedcat.stores.dead.DeadFiles;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.dead.IssuedOrigins;
import io.fedcat.stores.dead.KeptDeaths;
import io.fedcat.stores.dead.LiveCopy;
import io.fedcat.stores.dead.MaskFiles;
import io.fedcat.stores.dead.OriginRuns;
import io.fedcat.stores.dead.SavedEdits;
import io.fedcat.stores.location.Location;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Immutable Parquet files, listed by manifests and snapshots. The store has no current state of its own: the catalog
 * holds the pointers. Every file that it writes has a new name that carries the writer's token, and lies in a directory
 * of the table's own. The collector deletes no other file.
 *
 * <p>Where a method takes {@code columns} and writes, they must be all of the table's.
 */
public interface FileStore extends Store {
    /**
     * Writes all of a reader's rows, with their origins, and a manifest that lists the files. To abandon it, throw from the reader.
     *
     * @param token of the move claim that the hand-off will carry
     * @return empty if there were no rows
     */
    Optional<Manifest> write(long token, Projection columns, BatchReader rows);

    default Optional<Manifest> write(long token, Projection columns, RowReader rows) {
        return write(token, columns, BatchReader.of(columns, rows));
    }

    /**
     * As {@link #write}, for all the rows of some files of this store's {@linkplain #cache cache}, which are copied in their order.
     *
     * @throws io.fedcat.stores.cached.DamagedCacheException if one of them is gone or damaged
     */
    Optional<Manifest> writeCached(long token, Projection columns, List<MovingFile> files);

    /**
     * For a writer that decides by itself which rows share a file.
     *
     * @param layout how it arranges them, which their {@linkplain DataFile#isArranged names} then tell
     */
    NewFiles newFiles(long token, Projection columns, @Nullable RowLayout layout);

    /**
     * Lists the files within the bounds, lazily, and always in the same order. Close the stream.
     *
     * @param columns those whose {@link DataFile#ranges} are wanted
     * @param read the columns that will be read. The listing fails if an attached table's fields cannot supply them.
     */
    Stream<DataFile> list(FileBounds bounds, Projection columns, Projection read);

    /** Lists the files for a reader of exactly the columns whose ranges are wanted. */
    default Stream<DataFile> list(FileBounds bounds, Projection columns) {
        return list(bounds, columns, columns);
    }

    /**
     * Lists the files that may match a filter, in the order of {@link #list}. It remembers the manifests that it has decoded, so it is
     * far quicker, but does not notice that one of them has been lost or damaged since.
     *
     * @param mayMatch is also asked about groups of files, so it must pass any ranges that include ranges which it passes
     */
    Stream<DataFile> plan(FileBounds bounds, Projection columns, Projection read, Predicate<ColumnRanges> mayMatch);

    /** How many rows a snapshot has. It reads the list of manifests, and no data file. */
    long count(Snapshot snapshot);

    /**
     * How far the bounds have come: the rows that their files have or, if dead, once had, and one for each edit. Only a salvage lowers it.
     */
    long count(FileBounds bounds);

    /**
     * Checks that the store has every data file and dead file that fedcat wrote for these bounds, with its length. It reads the manifests and lists
     * the files, but opens none of them.
     *
     * @return how many data files the bounds have
     * @throws io.fedcat.data.error.MissingDataException if it lacks one
     */
    long requireAllFiles(FileBounds bounds);

    /**
     * As {@link #requireAllFiles}, but it passes over the data files and manifests whose tokens pass a test, and its cost does not grow with them.
     */
    long requireFilesBut(FileBounds bounds, LongPredicate isOld);

    /**
     * As {@link #batches} for one of the store's own or cached files, without some of its row groups.
     *
     * @param isLeftOut is asked once about each group's name, if it has one, before this returns. Two groups of one name have the same rows.
     *     A file with a {@link DataFile#digest} is not read for its names.
     */
    BatchReader batchesBut(DataFile file, Projection columns, Predicate<String> isLeftOut);

    /**
     * As {@link #collect}, but it does not list the data files. It finds those that a manifest of its own names, and so leaves the ones
     * whose writer died before it wrote a manifest.
     */
    long collectReplaced(Retention retention);

    /**
     * The files of each of the manifests within the bounds, the newest manifest first. Each is read when it is asked for.
     *
     * @param columns those whose {@link DataFile#ranges} are wanted
     */
    Iterator<List<DataFile>> newestFirst(FileBounds bounds, Projection columns);

    /**
     * Checks that the snapshot of these bounds exists, their first and last manifest, and their newest dead file. That is enough to tell the store from an
     * empty mount point, another disk or an older copy, and cheap enough for every hand-off.
     *
     * @throws io.fedcat.data.error.MissingDataException if one does not
     */
    void requireSameStore(FileBounds bounds);

    /** Checks one file, and streams its rows. */
    BatchReader batches(DataFile file, Projection columns);

    /** Reads only the origins of a file of this store's own, or of its cache. */
    OriginRuns originsOf(DataFile file);

    /**
     * It is empty for a file that another writer made, or that has a narrower type than its column.
     *
     * @param local one of this store's files if that is on the local disk, or else a {@link #copy} that has these columns
     * @param place gives an empty file with room for about so many bytes, if there is any
     */
    Optional<LiveCopy> liveCopy(
            DataFile local, Projection columns, RoaringBitmap dead, LongFunction<Optional<Path>> place)
            throws IOException;

    /** The same rows one by one. */
    default RowReader read(DataFile file, Projection columns) {
        return batches(file, columns).rows();
    }

    /**
     * An engine must ask this before it uses {@link #check} or {@link #copy}. It may read the file's footer.
     *
     * @throws io.fedcat.data.error.StoreException if an attached file does not hold these columns as Iceberg's readers need
     */
    FileAccess access(DataFile file, Projection columns);

    /** Whether an engine's own reader of Parquet can decode these columns of a file, once it is {@linkplain #open opened}. */
    boolean suitsOtherDecoders(DataFile file, Projection columns);

    /** For an engine with a Parquet reader of its own, which will read these columns. */
    FileBytes open(DataFile file, Projection columns);

    /**
     * For an engine that insists on opening the file by itself, to call first. It reads the file's footer and these columns.
     *
     * @throws io.fedcat.data.error.MissingDataException if they do not match their checksums. Attached files have none.
     */
    void check(DataFile file, Projection columns);

    /**
     * For an engine that can only open local files. Afterwards, a local file has the footer and these columns, and they have passed
     * their checksums. The store is not asked if an earlier call left them there and they are still sound.
     *
     * @param into a path that ends with the file's own name and is never used for another file. One caller at a time may copy to
     *     it, but others may read it meanwhile.
     * @return what lets the engine check them again more cheaply. An attached file has none.
     */
    Optional<Seal> copy(DataFile file, Projection columns, Path into);

    /**
     * Writes a snapshot with the rows of the bounds' snapshot and of all their manifests. No row is copied.
     *
     * @param token of the write claim on the file store
     */
    Snapshot fold(long token, Projection columns, FileBounds bounds);

    /**
     * Writes a snapshot with the same rows and origins as {@code base}, in which some small files have become one of
     * about {@code targetBytes} at most. Call it again for more.
     *
     * @return empty if no files are worth rewriting
     */
    Optional<Snapshot> compact(long token, Projection columns, Snapshot base, long targetBytes);

    /**
     * Like {@link #compact}, but writes again one file of an earlier release, in which stock engines would lose rows, or
     * one from before a field was added or widened.
     *
     * @return empty if there is no such file
     */
    Optional<Snapshot> rewriteMisread(long token, Projection columns, Snapshot base);

    /**
     * Writes a snapshot in which some files of {@code base} have been written again, without their dead rows.
     *
     * @param dead those of the writer's own cut
     */
    Snapshot dropDead(long token, Projection columns, Snapshot base, List<DataFile> files, DeadSet dead);

    DeadFiles deadFiles();

    MaskFiles maskFiles();

    /** @param removed their paths */
    record Difference(Set<String> removed, List<DataFile> added) {}

    /** The files that only one of two of its own snapshots has, with the ranges of some columns. It reads no manifest that they share. */
    Difference difference(Snapshot from, Snapshot to, Projection columns);

    /** How many files and rows a snapshot has, as far as its list of manifests says. It is remembered, as for a {@link #plan}. */
    Optional<Totals> totals(Snapshot snapshot, Projection columns);

    record Totals(long files, long rows) {}

    /** Whether a salvage wrote the snapshot of these bounds, or an earlier one. It reads nothing. */
    boolean stemsFromASalvage(FileBounds bounds);

    SavedEdits savedEdits();

    NamePlates namePlates();

    /**
     * Those of some tables whose snapshots at this location have this table's name. On an object store it lists the files of all the location's tables.
     */
    Set<Long> foldedNamesakes(LongPredicate tableIds);

    /** Those of some tables that have data files at this location, under this source's name, but no name plate and no snapshot. It lists as much. */
    Set<Long> namelessTables(LongPredicate tableIds);

    /** By their fields, as the last snapshot or the last data file has them, whichever is newer. It is for a table that no catalog has. */
    Map<Integer, String> lastColumnNames();

    RescuedRows rescuedRows();

    BadRecordFiles badRecords();
    /** The numbers, from 0, of the rows of an attached file that its snapshot's delete files name. The caller must not change them. */
    RoaringBitmap ownersDeletes(Snapshot attached, DataFile file);

    /** Whether a flipped bit in a file of an attached snapshot could go unnoticed, and nobody has chosen that. It may read every file's footer. */
    boolean lacksChecksums(Snapshot attached);

    /**
     * As {@code Stores.inspect}, for a later state of an attached table. It looks only at the files that are new.
     *
     * @return empty if the attached snapshot is still the current one
     * @throws io.fedcat.data.error.StoreException also if the metadata is another table's
     */
    Optional<ExistingTable> inspectLater(Snapshot attached, String metadata);

    /** Whether an engine that opens the snapshot's metadata by itself is refused. It asks the store nothing. */
    boolean isClosedToPlainReaders(Snapshot snapshot);

    /** Writes a snapshot with the same files, which such engines can or cannot read. So it is with those that are made from it. */
    Snapshot closedToPlainReaders(long token, Projection columns, Snapshot base, boolean closed);

    SumFiles sumFiles();

    /** Tells an attached table's store where its checksums are. The table's newest definition counts, since its file store may have moved. */
    void findSumsIn(SumReader reader);

    FileInventory inventory();

    /**
     * Writes a snapshot with the same files, whose manifests say nothing of those that were replaced. Their entries have the least and
     * greatest values of rows that were {@linkplain #dropDead dropped}. It names no manifest at a former location.
     */
    Snapshot scrub(long token, Projection columns, Snapshot base);

    /** The token of the last {@link #scrub}, or 0. It is empty if rows have been dropped since, or a manifest lies at a former location. */
    OptionalLong scrubbedAt(Snapshot snapshot);

    /** The rows of a file of the {@link #inventory}, with no column. */
    BatchReader originsIn(String path);

    /**
     * Finds what is left of some bounds. A file is lost only if the store's listing lacks it, since a read also fails in an outage.
     *
     * @throws io.fedcat.data.error.StoreException if a file is listed, but has another length or cannot be read
     */
    FileRemains remains(FileBounds bounds);

    /** The rows, with those that were dropped as dead, that are left of the snapshot that was written under this token, or 0 if it is gone. */
    long rowsLeftOfSnapshot(long token);

    /**
     * Writes a snapshot that has the {@link #remains} of the bounds, and needs nothing that is lost. Every file
     * that was there before is {@linkplain #kept kept}.
     *
     * @param token of the write claim on the file store, and above that of every claim under which a file may still be written
     */
    Snapshot salvage(long token, Projection columns, FileBounds bounds);

    /**
     * Makes the store a restored catalog's. From then on, writers and collectors of the catalog that was backed up get a
     * {@link io.fedcat.data.error.FencedException}, and every file that is there already is {@linkplain #kept kept}.
     *
     * @param token above all tokens and versions of the old catalog, and not above any of the new one
     */
    void fenceBelow(long token);

    /**
     * Precedes {@link #fenceBelow} where the table is still exactly its backup's. It notes which origins the two histories share, and takes the store's former locations over.
     */
    void beginRestore(long token, IssuedOrigins ofBackup);

    /**
     * Reads the data files that are {@linkplain #kept kept}, or will be once a restored table takes the store over, but for those
     * that the bounds list. It changes nothing.
     *
     * @param alsoBelow a token below which files are wanted although they are not kept, or 0
     */
    void readKept(FileBounds shown, long alsoBelow, KeptRows into);

    /**
     * The deaths among those rows, by the first version of the restored catalog that had them, or 0. Those of a living table since its last restore are left out.
     *
     * @param unreadable is told the path of each file that is lost or damaged, and why
     */
    Map<Long, KeptDeaths> keptDeaths(long alsoBelow, BiConsumer<String, String> unreadable);

    /**
     * Lets the collector delete those of the {@linkplain #kept kept} files that the table does not use.
     *
     * @param version of the catalog that asks, or its last token if that is higher
     * @throws io.fedcat.data.error.FencedException if a later restore has taken the store over
     */
    void discardKept(long version);

    /** Precedes {@link #discardKept}. It notes which files that gives up, for {@link KeptRows#wasDiscarded}. */
    void noteDiscarded(FileBounds shown);

    /**
     * Notes durably that a cut showed this many rows here, before a collector frees their other copies. A note under a higher token
     * outranks it, and so does one of more rows under the same. Only a salvage may lower the count.
     *
     * @param token the last that had been issued before the cut was read
     */
    void confirm(long token, long rows);

    /**
     * The rows that were last {@linkplain #confirm confirmed}, or 0. What was confirmed before a restore does not count.
     *
     * @param token one of the caller's catalog
     * @throws io.fedcat.data.error.FencedException if a restored catalog has taken over, whose count says nothing about this one
     */
    long confirmedRows(long token);

    /** Where the table's logs and row stores are cached as Parquet. {@link #open} and {@link #check} work on those files too. */
    CacheDirectory cache();

    /** An attached source, whose sums go on counting for the files that stay. */
    record Replaced(Source source, SumReader reader) {}

    /** Found by {@link java.util.ServiceLoader}. */
    interface Provider extends StoreProvider<FileStore> {
        /** See {@code Stores.inspect}. */
        ExistingTable inspect(
                Location metadata, StoreSettings settings, boolean takesSums, @Nullable Replaced replaced);

        /**
         * The location of an Iceberg table that is at or above this location, if one can be seen from here.
         *
         * @throws io.fedcat.data.error.OutOfReachException if the store fails to say
         */
        Optional<String> tableAround(Location location, StoreSettings settings);

        /** Where the owner of an attached table keeps its files, as far as that can be seen from here. */
        List<String> maintainedLocations(Location location, Snapshot attached, StoreSettings settings);
    }
}
