package io.fedcat.engines.splits;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.file.Seal;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.OriginColumns;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileAccess;
import io.fedcat.stores.FileBytes;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.LaneRanges;
import io.fedcat.stores.core.cache.Cover;
import io.fedcat.stores.core.cache.TableCache;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.dead.OriginRuns;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Turns one table of a cut into splits, and reads them. It never calls the catalog, so it works while the catalog is
 * down, and on any machine that was given the table.
 *
 * <p>Listing and reading throw {@link io.fedcat.data.error.MissingDataException} if data is gone. They never give fewer rows.
 *
 * @param columns those that rows will have, in this order. There may be none. They may include {@link OriginColumns}.
 */
public record TableScan(Table table, List<Column> columns, Filter filter) {
    /** Long lanes are cut up, so that one busy partition does not leave all threads but one idle. */
    static final long SPLIT_POSITIONS = 250_000;

    /** Short ranges of a log are fetched together, into memory, up to this many positions. */
    private static final long BATCH_POSITIONS = 4_096;

    /** A mover adds its rows to one lane of a row store, which one thread would take long to read. */
    private static final long SPLITS_PER_GAP = 4;

    /** A count opens fewer files than this, and so notices a lost one. */
    private static final long LEAST_FILES_COUNTED = 1_000;

    public TableScan {
        columns = List.copyOf(columns);
    }

    /** Every row and every column. */
    public static TableScan of(Table table) {
        return new TableScan(table, table.schema().columns(), Filter.ANY_ROW);
    }

    public TableScan select(List<Column> wanted) {
        return new TableScan(table, wanted, filter);
    }

    public TableScan select(String... names) {
        return select(Stream.of(names).map(table.schema()::column).toList());
    }

    public TableScan where(Filter wanted) {
        return new TableScan(table, columns, wanted);
    }

    /**
     * The same scan of the table as another version has it. It is for engines that plan against a schema before they know
     * all of a query's tables, and so before they can take its one cut. A column that was renamed meanwhile is followed.
     *
     * @throws io.fedcat.model.error.CatalogException if the table was replaced, or one of these columns dropped or widened
     */
    public TableScan on(Table other) {
        UnaryOperator<Column> follow = column -> other.schema().columns().stream()
                .filter(same -> same.id() == column.id() && same.type().equals(column.type()))
                .findAny()
                .orElseThrow(() -> changed("the column '%s' of %s".formatted(column.name(), table.name())));
        if (other.id() != table.id()) {
            throw changed(table.name().toString());
        }
        return new TableScan(other, columns.stream().map(follow).toList(), filter.map(follow));
    }

    /** The splits of every source. Close the stream. */
    public Stream<Split> splits(Stores stores) {
        // With flatMap, an iterator would take in all the files of a source at once.
        return table.sources().stream().map(source -> splits(stores, source)).reduce(Stream.empty(), Stream::concat);
    }

    /** The splits of one source, listed lazily. A source that shows no rows is not even opened. Close the stream. */
    public Stream<Split> splits(Stores stores, Source source) {
        return source.kind() == SourceKind.FILES ? fileSplits(stores, source, false) : laneSplits(source);
    }

    /** The same rows as {@link #splits(Stores)} has, but from the table's cache as far as that has them. Close the stream. */
    public Stream<Split> splitsThroughCache(Stores stores) {
        return splitsThroughCache(stores, any -> true);
    }

    /** The same for some sources. */
    public Stream<Split> splitsThroughCache(Stores stores, Predicate<Source> wanted) {
        Cover cover = stores.cache(table).signed().available(table, wanted);
        return table.sources().stream()
                .filter(source -> source.kind() == SourceKind.FILES && wanted.test(source))
                .map(source -> fileSplitsThroughCache(stores, source))
                .reduce(laneSplitsThroughCache(stores, cover).stream(), Stream::concat);
    }

    /** The splits of one file store, from the manifests that this process has decoded already as far as possible. Close the stream. */
    public Stream<Split> fileSplitsThroughCache(Stores stores, Source source) {
        return fileSplits(stores, source, true);
    }

    /** The splits of all logs and row stores: the cached files that may match the filter, and the positions that are not cached. */
    public List<Split> laneSplitsThroughCache(Stores stores) {
        return laneSplitsThroughCache(stores, stores.cache(table).signed().available(table, any -> true));
    }

    /** @param cover what the cache has {@linkplain io.fedcat.stores.core.cache.SignedFiles available} for this very table, which no filter changes */
    public List<Split> laneSplitsThroughCache(Stores stores, Cover cover) {
        List<Split> splits = new ArrayList<>();
        table.sources().forEach(source -> splits.addAll(gapSplits(source, cover)));
        if (!cover.pieces().isEmpty()) {
            CacheDirectory cache = stores.files(table, cacheHome()).cache();
            Projection filtered = Projection.of(
                    table, cacheHome(), filter.columns().distinct().toList());
            for (Cover.Piece piece : cover.pieces()) {
                DataFile file = cache.describe(piece.file(), filtered);
                if (file.rows() > 0 && filter.mayMatch(file)) {
                    splits.add(new Split.OfCache(piece.source(), file, piece.ranges(), piece.whole(), piece.sieve()));
                }
            }
        }
        return splits;
    }

    /** The {@link #mask}. It is empty if a cached file is gone or damaged, and its split must be read through {@link #batches}. */
    public Optional<RoaringBitmap> maskIfKnown(Stores stores, Split split) {
        if (!(split instanceof Split.OfCache cached)
                || !(hasDead() || cached.sieve().hidesRows())) {
            return Optional.of(mask(stores, split));
        }
        try {
            return Optional.of(mask(stores, split));
        } catch (StoreException goneDamagedOrSilent) {
            return Optional.empty();
        }
    }

    /**
     * The file that has a split's rows, for an engine that decodes it by itself, which is many times as fast as {@link #batches}. The engine
     * must apply its {@link #mask}. A cached file is named as one of the table's own file store, and may have rows that the split does not want.
     */
    public Optional<Split.OfFile> fileToMask(Split split) {
        if (split instanceof Split.OfCache cached) {
            return Optional.of(new Split.OfFile(cacheHome().name(), cached.file()));
        }
        return split instanceof Split.OfFile file ? Optional.of(file) : Optional.empty();
    }

    /** How many rows {@link #batches} would give, if that is known exactly without reading any column. */
    public OptionalLong exactRows(Stores stores, Split split) {
        return split instanceof Split.OfCache cached && cached.whole()
                ? maskIfKnown(stores, split).stream()
                        .mapToLong(dead -> cached.file().rows() - dead.getLongCardinality())
                        .findAny()
                : OptionalLong.empty();
    }

    /**
     * How many rows a file store's splits would give, if it has so many files that none should be opened for that. A lost one is then
     * not noticed. It is empty under a filter.
     */
    public OptionalLong exactRows(Stores stores, Source source) {
        Snapshot snapshot = source.files().snapshot();
        // An owner's counts were compared with the footers only by the releases that describe its fields.
        if (snapshot == null
                || filter.columns().findAny().isPresent()
                || !filter.mayMatch(column -> null)
                || source.hasOwnersDeletes()
                || (snapshot.wasAttached() && !Snapshot.describesFields(snapshot.metadata()))) {
            return OptionalLong.empty();
        }
        return stores.files(table, source).totals(snapshot, Projection.of(table, source, List.of())).stream()
                .filter(totals -> totals.files() >= LEAST_FILES_COUNTED)
                .mapToLong(totals -> totals.rows()
                        + source.files().manifests().stream()
                                .mapToLong(Manifest::rows)
                                .sum()
                        - (snapshot.wasAttached()
                                ? 0
                                : stores.deadRows().masks(table, source).values().stream()
                                        .mapToLong(RoaringBitmap::getLongCardinality)
                                        .sum()))
                .findAny();
    }

    /**
     * That file with its mask, but a cached file only if all of it is wanted, and the scan's columns pass their checksums. It is empty
     * for nested columns and unusual attached files, which a plugin reads through {@link #batches}, all in the file's first slice.
     */
    public Optional<MaskedFile> wholeFileOf(Stores stores, Split split) {
        return fileToMask(split)
                .filter(file -> columns.stream().noneMatch(column -> column.type() instanceof NestedType))
                .filter(file -> isOwn(split) || suitsOtherDecoders(stores, file))
                .filter(file -> !(split instanceof Split.OfCache cached) || (cached.whole() && isSound(stores, file)))
                .flatMap(file -> maskIfKnown(stores, split).map(dead -> new MaskedFile(file, dead)));
    }

    /** The rows of a split. Whatever an engine does not decode {@linkplain #fileToMask by itself} comes through here. */
    public BatchReader batches(Stores stores, Split split) {
        DeadSet dead = isOwn(split) ? stores.deadRows().of(table) : DeadSet.NONE;
        return dead.dropFrom(withDeadOrigins(stores, split));
    }

    /** The {@link #batches} with the rows that edits have killed, for a caller that keeps them for other cuts. */
    public BatchReader withDeadOrigins(Stores stores, Split split) {
        if (columns.stream().noneMatch(OriginColumns::has)) {
            return stored(stores, split);
        }
        TableScan others = select(
                columns.stream().filter(column -> !OriginColumns.has(column)).toList());
        return others.stored(stores, split).map(batch -> OriginColumns.addTo(batch, columns, isOwn(split)));
    }

    /**
     * The numbers of the dead rows in the file of a split. An engine that reads the file by itself must leave them out.
     *
     * @param split of a file or of the cache. For a part of a cached file, the numbers still count all of the file's rows.
     */
    public RoaringBitmap mask(Stores stores, Split split) {
        Source source = table.source(split.source());
        return split instanceof Split.OfCache cached
                ? RoaringBitmap.or(
                        stores.deadRows()
                                .maskOfCached(
                                        table, source, cached.ranges(), cached.file(), () -> originsOf(stores, cached)),
                        stores.hiddenRows()
                                .of(table, cached.file(), cached.whole() ? cached.ranges() : List.of(), cached.sieve()))
                : stores.deadRows().maskOfListed(table, source, ((Split.OfFile) split).file());
    }

    /** Whether the cut has any dead row. If not, every mask is empty, and a file has as many rows as it says. */
    public boolean hasDead() {
        return !table.edits().dead().isEmpty() || table.sources().stream().anyMatch(Source::hasOwnersDeletes);
    }

    /** The same rows one by one. */
    public RowReader read(Stores stores, Split split) {
        return batches(stores, split).rows();
    }

    /** The rows of a split with the dead ones that it still holds, for those who account for a store's contents. */
    public BatchReader stored(Stores stores, Split split) {
        if (split instanceof Split.OfCache cached) {
            return readCached(stores, cached);
        }
        Source source = table.source(split.source());
        Projection projection = stores.deadRows().pastDeadMisfits(table, Projection.of(table, source, columns));
        if (split instanceof Split.OfFile ofFile && source.hasOwnersDeletes()) {
            RoaringBitmap deleted = mask(stores, split);
            return stores.files(table, source)
                    .batches(ofFile.file(), projection)
                    .map(batch -> batch.filter(row -> !deleted.contains((int) batch.position(row))));
        }
        if (split instanceof Split.OfFile ofFile) {
            return stores.files(table, source).batches(ofFile.file(), projection);
        }
        if (split instanceof Split.OfLanes lanes) {
            Function<LaneRange, BatchReader> fetched =
                    stores.lanes(table, source).prefetch(lanes.ranges(), projection);
            return BatchReader.concat(lanes.ranges(), fetched);
        }
        LaneRange range = ((Split.OfLane) split).range();
        return stores.lanes(table, source).batches(range, projection);
    }

    /** For an engine's own reader of Parquet, which must find each column by its {@link #fieldId}. */
    public FileBytes open(Stores stores, Split.OfFile split) {
        Source source = table.source(split.source());
        return stores.files(table, source).open(split.file(), Projection.of(table, source, columns));
    }

    /** For an engine that opens files by itself, to ask before it checks or copies one. */
    public FileAccess access(Stores stores, Split.OfFile split) {
        Source source = table.source(split.source());
        return stores.files(table, source).access(split.file(), Projection.of(table, source, columns));
    }

    /** A file may lack this field, or hold it under any name, or in a narrower type. */
    public int fieldId(Split.OfFile split, Column column) {
        Projection one = Projection.of(table, table.source(split.source()), List.of(column));
        return Integer.parseInt(one.fields().get(0).name());
    }

    /** For an engine that opens a file by itself, to call first. It fails if the scan's columns are damaged there. */
    public void check(Stores stores, Split.OfFile split) {
        Source source = table.source(split.source());
        stores.files(table, source).check(split.file(), Projection.of(table, source, columns));
    }

    /** As {@link #check}, for a file that is not on the local disk. See {@link io.fedcat.stores.FileStore#copy}. */
    public Optional<Seal> copy(Stores stores, Split.OfFile split, Path into) {
        Source source = table.source(split.source());
        return stores.files(table, source).copy(split.file(), Projection.of(table, source, columns), into);
    }

    /** The rows of every split in turn, for a caller that needs no engine. */
    public RowReader rows(Stores stores) {
        try (Stream<Split> splits = splits(stores)) {
            return RowReader.concat(splits.toList(), split -> read(stores, split));
        }
    }

    private OriginRuns originsOf(Stores stores, Split.OfCache cached) {
        return stores.cache(table).fetch(() -> stores.files(table, cacheHome()).originsOf(cached.file()), late -> {});
    }

    private boolean isOwn(Split split) {
        return !table.source(split.source()).showsAttachedTable();
    }

    private boolean suitsOtherDecoders(Stores stores, Split.OfFile split) {
        Source source = table.source(split.source());
        return stores.files(table, source).suitsOtherDecoders(split.file(), Projection.of(table, source, columns));
    }

    private boolean isSound(Stores stores, Split.OfFile cached) {
        try {
            stores.cache(table).fetch(() -> check(stores, cached));
            return true;
        } catch (StoreException goneOrDamaged) {
            return false;
        }
    }

    /** Falls back on the store up to the first batch. The file has been checked and opened by then. */
    private BatchReader readCached(Stores stores, Split.OfCache split) {
        try {
            return stores.cache(table).fetch(() -> openCached(stores, split), BatchReader::close);
        } catch (StoreException goneDamagedOrSilent) {
            return split.sieve().isPatch()
                    ? stored(
                            stores,
                            new Split.OfLanes(split.source(), split.sieve().applyTo(split.ranges())))
                    : BatchReader.concat(
                            split.ranges(),
                            range -> stored(stores, new Split.OfLane(split.source(), range))
                                    .map(batch -> batch.filter(
                                            row -> split.sieve().passes(range.lane(), batch.position(row)))));
        }
    }

    private BatchReader openCached(Stores stores, Split.OfCache split) {
        Projection wanted = Projection.of(table, cacheHome(), columns);
        if (split.file().rows() > Batch.MAX_ROWS) {
            // Damage beyond the first batch could not be read around.
            stores.files(table, cacheHome()).check(split.file(), wanted);
        }
        BatchReader rows =
                stores.files(table, cacheHome()).cache().read(split.file(), split.ranges(), split.sieve(), wanted);
        return rows.ahead(1, any -> {});
    }

    private Source cacheHome() {
        return TableCache.homeOf(table).orElseThrow();
    }

    private static RuntimeException changed(String what) {
        return ErrorCode.SCHEMA_CHANGED.exception(
                "expected %s as it was when the query was planned; found it changed or dropped. Plan the query again",
                what);
    }

    private Stream<Split> fileSplits(Stores stores, Source source, boolean throughCache) {
        if (source.files().equals(FileBounds.NONE)) {
            return Stream.empty();
        }
        Projection filtered =
                Projection.of(table, source, filter.columns().distinct().toList());
        Projection read = Projection.of(table, source, columns);
        FileStore store = stores.files(table, source);
        Stream<DataFile> files = throughCache
                ? store.plan(source.files(), filtered, read, filter::mayMatch)
                : store.list(source.files(), filtered, read).filter(filter::mayMatch);
        return files.map(file -> new Split.OfFile(source.name(), file));
    }

    /** A query usually lacks a few records of every partition of a log, and one request for each would cost more than all the rest. */
    private static List<Split> gapSplits(Source source, Cover cover) {
        List<Split> splits = new ArrayList<>();
        List<LaneRange> brief = new ArrayList<>();
        for (Cover.Gap gap : cover.gaps()) {
            if (!gap.source().equals(source.name())) {
                continue;
            }
            if (source.kind() == SourceKind.LOG && gap.range().length() <= BATCH_POSITIONS) {
                brief.add(gap.range());
            } else {
                long size = Math.max(
                        BATCH_POSITIONS, Math.min(SPLIT_POSITIONS, gap.range().length() / SPLITS_PER_GAP));
                laneSplits(source.name(), gap.range(), source.kind() == SourceKind.LOG ? SPLIT_POSITIONS : size)
                        .forEach(splits::add);
            }
        }
        new LaneRanges(brief)
                .batches(BATCH_POSITIONS)
                .forEach(batch -> splits.add(new Split.OfLanes(source.name(), batch)));
        return splits;
    }

    private static Stream<Split> laneSplits(Source source) {
        return IntStream.range(0, source.lanes().count())
                .mapToObj(lane -> LaneRange.shownBy(source, lane))
                .flatMap(lane -> laneSplits(source.name(), lane, SPLIT_POSITIONS));
    }

    private static Stream<Split> laneSplits(String source, LaneRange range, long size) {
        return Stream.iterate(range, rest -> rest.length() > 0, rest -> rest.onFrom(stop(rest, size)))
                .map(rest -> new Split.OfLane(source, rest.upTo(stop(rest, size))));
    }

    private static long stop(LaneRange rest, long size) {
        return rest.from() + Math.min(size, rest.length());
    }
}
