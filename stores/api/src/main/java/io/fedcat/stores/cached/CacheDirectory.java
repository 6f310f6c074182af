package io.fedcat.stores.cached;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.model.change.LaneRange;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * The place beside a file store in which a table's cached files and their indexes are kept. Every file has a new name that
 * begins with the version of the table that it was made for. All methods may throw a {@link io.fedcat.data.error.StoreException}.
 */
public interface CacheDirectory {
    /** The rows that a file has at some positions. */
    record Selection(CachedFile file, List<LaneRange> ranges, Sieve sieve) {
        public Selection(CachedFile file, List<LaneRange> ranges) {
            this(file, ranges, Sieve.ALL);
        }
    }

    /**
     * Writes one durable file. Rows that are copied from other cached files do not pass through Java.
     *
     * @param columns all of the table's columns, in the file store
     * @throws DamagedCacheException if a file in {@code copied} is gone or damaged
     */
    CachedFile write(long version, Projection columns, List<Selection> copied, FreshRows fresh);

    /** The same as {@link #write} for a caller who is waiting. The file is larger. */
    CachedFile writeQuickly(long version, Projection columns, List<Selection> copied, FreshRows fresh);

    /** As {@link #write}, for rows that are in the heap. {@code onEncoded} runs when nothing is left but to wait for the store. */
    CachedFile writeSegment(long version, Projection columns, List<DecodedRange> rows, Runnable onEncoded);

    /**
     * Writes one durable file with all the rows of some others, in their order.
     *
     * @throws DamagedCacheException if one of them is gone or damaged
     */
    CachedFile merge(long version, Projection columns, List<Selection> files);

    /**
     * The same directory, for writing one file with this voucher and the file's omissions. It is signed if this process may write to the
     * store outside the cache. A file to copy from counts as damaged unless its own voucher bears out what is taken from it.
     */
    CacheDirectory vouching(Voucher voucher, BiPredicate<Voucher, Selection> bearsOut);

    /** As the other {@code vouching}, for a file that copies none. */
    default CacheDirectory vouching(Voucher voucher) {
        return vouching(voucher, (other, selection) -> false);
    }

    /** Checks these columns of a file, and then streams its rows within the ranges that pass the sieve, each with its position in its lane. */
    BatchReader read(DataFile file, List<LaneRange> ranges, Sieve sieve, Projection columns);

    /** A file as its signed footer describes it. */
    record Signed(CachedFile file, Voucher voucher) {}

    /** It is empty unless a worker has signed the file. */
    default Optional<Signed> signed(DataFile file, Projection allColumns) {
        return signed(file, allColumns, false);
    }

    /** @param isToBeRead whether its rows will be read at once. A small remote file is then fetched only once, for both. */
    Optional<Signed> signed(DataFile file, Projection allColumns, boolean isToBeRead);

    /** Whether each request takes long. */
    boolean isRemote();

    /** The names of the keys that are trusted now. */
    Set<String> listSigners();

    /** Whether its name says that it was written with a voucher. */
    boolean isNamedAsSigned(CachedFile file);

    /** Whether its name says that its rows are in the order of their lanes and positions. No name is signed, so that of a file with a digest says nothing. */
    boolean isSorted(DataFile file);

    /** The file of this name, by its footer. It is empty unless it is one of cached rows. */
    Optional<DataFile> withRows(String fileName, long bytes);

    /** For every row of a file, its lane and its position, as two columns. */
    BatchReader readPlaces(DataFile file);

    /**
     * All the rows of a file, for a hand-off.
     *
     * @throws DamagedCacheException if it is gone or damaged. The reader may throw it too.
     */
    BatchReader read(MovingFile file, Projection columns);

    /** The file as a file store would list it, with the ranges of these columns. */
    DataFile describe(CachedFile file, Projection columns);

    String pathOf(String fileName);

    /** The length of each cached file, by its name. */
    Map<String, Long> listFiles();

    /** As {@link #listFiles}, for only these. */
    Map<String, Long> lengthsOf(Set<String> fileNames);

    /** The version that a file was made for, or 0 if its name does not say. */
    long versionOf(String fileName);

    boolean hasFile(String name);

    void deleteFiles(Collection<String> names);

    /** The names of the indexes, in the order of their versions and the newest first. */
    List<String> listIndexes();

    byte[] readIndex(String name);

    /** Returns the index's name. */
    String writeIndex(long version, byte[] content);

    void deleteIndex(String name);

    /** Writes a part of an index among the files, and returns its name. */
    String writePage(long version, byte[] content);

    /** It is empty if there is no such page. */
    byte[] readPage(String name);

    /** Signs a {@code Register}, and writes it among the files. No index lists it, so it is collected in time. */
    void writeRegister(long version, byte[] content);

    /** The newest. It is empty unless a worker has signed it. */
    byte[] readRegister();

    /** Unlike other files, a head has a name of its writer's choice. */
    void writeHead(String name, byte[] content);

    /** It is empty if there is no such head. */
    byte[] readHead(String name);

    Set<String> listHeads();

    void deleteHeads(Collection<String> names);

    /** What a {@code CacheCollector} has left for the next. It is empty if there is nothing. */
    byte[] readCollectorsNotes();

    void replaceCollectorsNotes(byte[] content);

    /**
     * Deletes the copies of attached files that a front has made for schemas which no version from the horizon on has.
     *
     * @param schemaId that of the table's present schema
     * @return how many bytes were freed
     */
    long deleteOfEndedSchemas(long schemaId, long horizon);
}
