package io.fedcat.stores.iceberg;

import io.fedcat.data.disk.Reserve;
import io.fedcat.data.error.FencedException;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.ColumnRanges;
import io.fedcat.data.file.Seal;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.schema.RowLayout;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.stores.FileAccess;
import io.fedcat.stores.FileBytes;
import io.fedcat.stores.FileInventory;
import io.fedcat.stores.FileRemains;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.KeptRows;
import io.fedcat.stores.NewFiles;
import io.fedcat.stores.RescuedRows;
import io.fedcat.stores.SmallFiles;
import io.fedcat.stores.Traces;
import io.fedcat.stores.attach.ExistingTable;
import io.fedcat.stores.attach.ManifestListPointer;
import io.fedcat.stores.attach.SumFiles;
import io.fedcat.stores.attach.SumReader;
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
import io.fedcat.stores.hold.Board;
import io.fedcat.stores.iceberg.attached.AttachedFiles;
import io.fedcat.stores.iceberg.attached.AttachedSnapshot;
import io.fedcat.stores.iceberg.attached.Inspection;
import io.fedcat.stores.iceberg.attached.OwnersDeletes;
import io.fedcat.stores.iceberg.attached.SnapshotSums;
import io.fedcat.stores.iceberg.cache.IcebergCache;
import io.fedcat.stores.iceberg.io.ConfinedFileIO;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.iceberg.io.LocalFileIO;
import io.fedcat.stores.iceberg.io.ReachedFile;
import io.fedcat.stores.iceberg.metadata.DeadEnd;
import io.fedcat.stores.iceberg.metadata.Listing;
import io.fedcat.stores.iceberg.metadata.ManifestCache;
import io.fedcat.stores.iceberg.metadata.NextSnapshot;
import io.fedcat.stores.iceberg.metadata.Ranges;
import io.fedcat.stores.iceberg.metadata.ReadBack;
import io.fedcat.stores.iceberg.metadata.Schemas;
import io.fedcat.stores.iceberg.metadata.StoredSnapshot;
import io.fedcat.stores.iceberg.upkeep.Confirmations;
import io.fedcat.stores.iceberg.upkeep.DataFileCensus;
import io.fedcat.stores.iceberg.upkeep.EditNotes;
import io.fedcat.stores.iceberg.upkeep.FileBoard;
import io.fedcat.stores.iceberg.upkeep.FoldedNamesakes;
import io.fedcat.stores.iceberg.upkeep.IcebergBadRecords;
import io.fedcat.stores.iceberg.upkeep.IcebergDeadFiles;
import io.fedcat.stores.iceberg.upkeep.IcebergMaskFiles;
import io.fedcat.stores.iceberg.upkeep.IcebergNamePlates;
import io.fedcat.stores.iceberg.upkeep.Orphans;
import io.fedcat.stores.iceberg.upkeep.Remains;
import io.fedcat.stores.iceberg.upkeep.RescuedFiles;
import io.fedcat.stores.iceberg.upkeep.RestoreFence;
import io.fedcat.stores.iceberg.upkeep.RetainedNames;
import io.fedcat.stores.iceberg.upkeep.Takeovers;
import io.fedcat.stores.location.Tenancy;
import io.fedcat.stores.parquet.AttachedFile;
import io.fedcat.stores.parquet.CheckedFile;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.FooterCheck;
import io.fedcat.stores.parquet.LiveCopyWriter;
import io.fedcat.stores.parquet.LocalCopies;
import io.fedcat.stores.parquet.OriginReader;
import io.fedcat.stores.parquet.OwnFooter;
import io.fedcat.stores.parquet.ParquetReader;
import io.fedcat.stores.parquet.ParquetWriter;
import io.fedcat.stores.parquet.RowGroupDigests;
import io.fedcat.stores.parquet.Seals;
import io.fedcat.stores.parquet.SignedFileIO;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.SupportsPrefixOperations;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A file store that is an Iceberg table. A hand-off writes a manifest that belongs to no snapshot, so movers have
 * nothing to race for. A fold appends such manifests' files to the table, and any Iceberg reader can read the result.
 */
public final class IcebergStore implements FileStore {

    private final Tenancy tenancy;
    private final SupportsPrefixOperations io;
    private final Layout layout;
    private final RestoreFence fence;
    private final IcebergCache cache;
    private final ReadBack readBack;
    private final MisreadFiles misread;
    private final Confirmations confirmations;
    private final ManifestCache manifests = new ManifestCache();
    private final AttachedFiles attachedFiles;
    private final IcebergDeadFiles deadFiles;
    private final EditNotes editNotes;
    private final Takeovers takeovers;
    private volatile RetainedNames retainedNames = RetainedNames.NONE;

    IcebergStore(Tenancy tenancy, SupportsPrefixOperations io) {
        this.tenancy = tenancy;
        this.io = io;
        this.layout = new Layout(tenancy);
        this.fence = new RestoreFence(io, layout);
        this.cache = new IcebergCache(io, layout, tenancy.restoredAt());
        this.attachedFiles = new AttachedFiles(io, manifests);
        this.deadFiles = new IcebergDeadFiles(io, layout, this::admit);
        this.readBack = new ReadBack(io, layout);
        this.misread = new MisreadFiles(layout, FileField::neededByFiltersOn);
        this.confirmations = new Confirmations(io, layout);
        this.editNotes = new EditNotes(io, layout, tenancy.restoredAt(), this::admit);
        this.takeovers = new Takeovers(io, layout, tenancy.restoredAt(), fence, cache, deadFiles, editNotes);
    }

    @Override
    public Optional<Manifest> write(long token, Projection columns, BatchReader rows) {
        return stage(token, columns, () -> writer(token, columns).write(rows));
    }

    @Override
    public Optional<Manifest> writeCached(long token, Projection columns, List<MovingFile> cached) {
        return stage(token, columns, () -> cache.moving(columns).write(cached, () -> layout.newDataFile(token)));
    }

    @Override
    public NewFiles newFiles(long token, Projection columns, @Nullable RowLayout arranged) {
        prepareToWrite(token);
        return new IcebergNewFiles(this, token, columns, arranged);
    }

    Snapshot replace(
            long token,
            Projection columns,
            Snapshot base,
            List<io.fedcat.data.file.DataFile> files,
            List<DataFile> written) {
        StoredSnapshot stored = load(base);
        return attempt(
                "compact",
                () -> readBack.snapshot(
                        next(token, columns, stored).replacing(entriesOf(files, stored), written),
                        stored.listings(),
                        0));
    }

    private List<DataFile> entriesOf(List<io.fedcat.data.file.DataFile> files, StoredSnapshot stored) {
        Set<String> paths = files.stream().map(file -> file.path()).collect(Collectors.toSet());
        return stored.listings().stream()
                .flatMap(listing -> listing.bareFiles(DataFile::copyWithoutStats).stream())
                .filter(file -> paths.contains(layout.resolve(file.location())))
                .toList();
    }

    private void prepareToWrite(long token) {
        admit(token);
        if (tenancy.location().isLocal()) {
            new Reserve(tenancy.location().path()).setAside();
        }
    }

    private Optional<Manifest> stage(long token, Projection columns, Supplier<List<DataFile>> writing) {
        prepareToWrite(token);
        List<DataFile> files = writing.get();
        if (files.isEmpty()) {
            return Optional.empty();
        }
        Manifest manifest = writeManifest(token, columns, files);
        readBack.dataFiles(files, columns);
        readBack.manifest(manifest);
        return Optional.of(manifest);
    }

    Manifest writeManifest(long token, Projection columns, List<DataFile> files) {
        PartitionSpec spec = PartitionSpec.builderFor(Schemas.of(columns)).build();
        long rows = files.stream().mapToLong(DataFile::recordCount).sum();
        OutputFile file = io.newOutputFile(layout.newManifest(token, rows));
        Map<String, String> codec = Map.of(TableProperties.AVRO_COMPRESSION, NextSnapshot.MANIFEST_CODEC);
        try (ManifestWriter<DataFile> manifest =
                ManifestFiles.write(NextSnapshot.FORMAT_VERSION, spec, file, null, codec)) {
            files.forEach(manifest::add);
        } catch (IOException | RuntimeException e) {
            throw new StoreException("could not write " + file.location(), e);
        }
        return new Manifest(Layout.nameOf(file.location()), rows, columns.schemaId());
    }

    @Override
    public Stream<io.fedcat.data.file.DataFile> list(FileBounds bounds, Projection columns, Projection read) {
        return new FileListing(this, null, columns, read)
                .files(bounds, any -> true)
                .map(this::readable);
    }

    @Override
    public Stream<io.fedcat.data.file.DataFile> plan(
            FileBounds bounds, Projection columns, Projection read, Predicate<ColumnRanges> mayMatch) {
        return new FileListing(this, manifests, columns, read)
                .files(bounds, mayMatch)
                .map(this::readable);
    }

    private io.fedcat.data.file.DataFile readable(io.fedcat.data.file.DataFile file) {
        ConfinedFileIO.requireReadable(io, file.path());
        return file;
    }

    @Override
    public long count(Snapshot snapshot) {
        List<Listing> listings =
                snapshot.wasAttached() ? attached(snapshot) : load(snapshot).listings();
        return listings.stream().mapToLong(Listing::countRows).sum();
    }

    @Override
    public long count(FileBounds bounds) {
        long count = bounds.edits().count()
                + bounds.manifests().stream().mapToLong(Manifest::rows).sum();
        Snapshot snapshot = bounds.snapshot();
        if (snapshot == null || snapshot.wasAttached()) {
            return count + (snapshot == null ? 0 : count(snapshot));
        }
        StoredSnapshot stored = load(snapshot);
        return count
                + stored.droppedRows()
                + stored.listings().stream().mapToLong(Listing::countRows).sum();
    }

    @Override
    public long requireAllFiles(FileBounds bounds) {
        return requireFiles(bounds, DataFileCensus::requireAll);
    }

    @Override
    public long requireFilesBut(FileBounds bounds, LongPredicate isOld) {
        return requireFiles(bounds, (census, listings) -> census.requireAllBut(listings, isOld));
    }

    private long requireFiles(FileBounds bounds, ToLongBiFunction<DataFileCensus, List<Listing>> check) {
        Snapshot snapshot = bounds.snapshot();
        List<Listing> folded = snapshot == null || snapshot.wasAttached()
                ? List.of()
                : load(snapshot).listings();
        DataFileCensus census = new DataFileCensus(io, layout);
        return attempt("list", () -> {
            long files = check.applyAsLong(
                    census, Stream.concat(folded.stream(), loose(bounds)).toList());
            deadFiles.lost(bounds.edits(), census).forEach(deadFiles::read);
            return files;
        });
    }

    @Override
    public Iterator<List<io.fedcat.data.file.DataFile>> newestFirst(FileBounds bounds, Projection columns) {
        return new FileListing(this, null, columns, columns).newestFirst(bounds);
    }

    @Override
    public void requireSameStore(FileBounds bounds) {
        List<Manifest> loose = bounds.manifests();
        Stream<Manifest> outermost =
                loose.isEmpty() ? Stream.of() : Stream.of(loose.get(0), loose.get(loose.size() - 1));
        Stream.concat(
                        Stream.ofNullable(bounds.snapshot()).map(snapshot -> layout.resolve(snapshot.metadata())),
                        outermost.map(manifest -> layout.resolveManifest(manifest.path())))
                .distinct()
                .forEach(this::requireExists);
        List<DeadFile> dead = bounds.edits().dead();
        if (!dead.isEmpty()) {
            String newest = deadFiles.pathOf(dead.get(dead.size() - 1));
            if (!attempt(
                    "look into", () -> io.newInputFile(deadFiles.twinOf(newest)).exists())) {
                requireExists(newest);
            }
        }
    }

    private void requireExists(String path) {
        if (attempt("look into", () -> ReachedFile.isProvedAbsent(io.newInputFile(path)))) {
            throw new MissingDataException(
                    ("expected the file %s; found none, so no rows are moved into this store. Check that its volume is"
                                    + " mounted here, and that it is not an older copy. If the file is lost for good: fedcat salvage TABLE")
                            .formatted(path));
        }
    }

    @Override
    public BatchReader batches(io.fedcat.data.file.DataFile file, Projection columns) {
        requireLength(file);
        return ParquetReader.open(attachedFiles.ioFor(columns), file, columns);
    }

    @Override
    public BatchReader batchesBut(io.fedcat.data.file.DataFile file, Projection columns, Predicate<String> isLeftOut) {
        requireLength(file);
        return RowGroupDigests.rowsBut(io, file, FileField.of(columns), isLeftOut);
    }

    @Override
    public OriginRuns originsOf(io.fedcat.data.file.DataFile file) {
        return OriginReader.read(SignedFileIO.of(cache.ioFor(file, io), file), new LocalFileIO(), file);
    }

    @Override
    public Optional<LiveCopy> liveCopy(
            io.fedcat.data.file.DataFile local,
            Projection columns,
            RoaringBitmap dead,
            LongFunction<Optional<Path>> place)
            throws IOException {
        return LiveCopyWriter.write(
                new LocalFileIO(), local, FileField.of(columns).subList(0, columns.size()), dead, place);
    }

    @Override
    public FileAccess access(io.fedcat.data.file.DataFile file, Projection columns) {
        return attachedFiles.access(file, columns, () -> requireLength(file));
    }

    @Override
    public boolean suitsOtherDecoders(io.fedcat.data.file.DataFile file, Projection columns) {
        return attachedFiles.suitsOtherDecoders(file, columns, () -> requireLength(file));
    }

    @Override
    public FileBytes open(io.fedcat.data.file.DataFile file, Projection columns) {
        requireLength(file);
        InputFile input = SignedFileIO.of(attachedFiles.ioFor(columns), file).newInputFile(file.path());
        return input instanceof AttachedFile attached ? attached.open() : CheckedFile.open(input);
    }

    @Override
    public void check(io.fedcat.data.file.DataFile file, Projection columns) {
        requireLength(file);
        InputFile input = SignedFileIO.of(attachedFiles.ioFor(columns), file).newInputFile(file.path());
        CheckedFile.check(asPlanned(input, FileAccess.DIRECT), fieldsForEngines(columns));
    }

    @Override
    public Optional<Seal> copy(io.fedcat.data.file.DataFile file, Projection columns, Path into) {
        List<FileField> fields = fieldsForEngines(columns);
        // A sound copy is not read again, and it may have been made for another table.
        ConfinedFileIO.requireReadable(io, file.path());
        FileAccess access = access(file, columns);
        long bytes = access instanceof FileAccess.Mended mended ? mended.bytes() : file.bytes();
        Supplier<Optional<Seal>> seal =
                () -> columns.attached() != null ? Optional.empty() : Seals.of(into, bytes, fields);
        Optional<Seal> sound = seal.get();
        if (sound.isEmpty()
                && !(LocalCopies.isSound(into, bytes, fields)
                        && attachedFiles.matchesSums(into, file, columns, fields))) {
            requireLength(file);
            InputFile input = SignedFileIO.of(
                            columns.attached() == null ? cache.ioFor(file, io) : attachedFiles.ioFor(columns), file)
                    .newInputFile(file.path(), file.bytes());
            LocalCopies.copy(asPlanned(input, access), fields, into);
            return seal.get();
        }
        return sound;
    }

    /** An answer of {@link #access} is remembered, and the footer may have been damaged since. */
    private static InputFile asPlanned(InputFile input, FileAccess access) {
        if (input instanceof AttachedFile attached
                && (attached.footer().needsConversion()
                        || attached.footer().differs() != access instanceof FileAccess.Mended)) {
            throw FooterCheck.damaged(input.location());
        }
        return input;
    }

    /** The columns, and the lane and position that only a cached file has. */
    private static List<FileField> fieldsForEngines(Projection columns) {
        return FileField.ofCached(columns).subList(0, columns.size() + 2);
    }

    @Override
    public Snapshot fold(long token, Projection columns, FileBounds bounds) {
        admit(token);
        List<DataFile> files =
                loose(bounds).flatMap(listing -> listing.wholeFiles().stream()).toList();
        List<Schema> schemas = loose(bounds).map(Listing::schema).toList();
        StoredSnapshot base = bounds.snapshot() == null ? null : load(bounds.snapshot());
        // Iceberg would carry a damaged list of manifests into the new snapshot, as a shorter one.
        List<Listing> before = base == null ? List.of() : base.listings();
        long added = bounds.manifests().stream().mapToLong(Manifest::rows).sum();
        return attempt(
                "fold", () -> readBack.snapshot(next(token, columns, base).adding(files, schemas), before, added));
    }

    @Override
    public Optional<Snapshot> compact(long token, Projection columns, Snapshot base, long targetBytes) {
        StoredSnapshot stored = load(base);
        List<Listing> before = stored.listings();
        Stream<DataFile> own =
                before.stream().flatMap(listing -> listing.bareFiles(DataFile::copyWithoutStats).stream());
        List<DataFile> small = SmallFiles.choose(own, DataFile::fileSizeInBytes, targetBytes);
        return small.isEmpty() ? Optional.empty() : Optional.of(merge(token, columns, stored, small));
    }

    @Override
    public Optional<Snapshot> rewriteMisread(long token, Projection columns, Snapshot base) {
        StoredSnapshot stored = load(base);
        List<FileField> fields = FileField.of(columns).subList(0, columns.size());
        return misread.first(io, stored.listings(), fields, stored.table().schemas(), true)
                .map(found -> merge(token, columns, stored, List.of(found.file())));
    }

    private Snapshot merge(long token, Projection columns, StoredSnapshot base, List<DataFile> files) {
        admit(token);
        DataFile merged = writer(token, columns).merge(files);
        readBack.dataFile(merged, columns);
        return attempt(
                "compact",
                () -> readBack.snapshot(next(token, columns, base).replacing(files, merged), base.listings(), 0));
    }

    @Override
    public Snapshot dropDead(
            long token, Projection columns, Snapshot base, List<io.fedcat.data.file.DataFile> files, DeadSet dead) {
        admit(token);
        StoredSnapshot stored = load(base);
        List<DataFile> replaced = entriesOf(files, stored);
        LongAdder dropped = new LongAdder();
        List<DataFile> written;
        try (BatchReader all = BatchReader.concat(files, file -> batches(file, columns))) {
            written = writer(token, columns).write(all.map(batch -> {
                Batch live = dead.dropFrom(batch);
                dropped.add(batch.size() - live.size());
                return live;
            }));
        }
        written.forEach(file -> readBack.dataFile(file, columns));
        return attempt(
                "compact",
                () -> readBack.snapshot(
                        next(token, columns, stored).dropping(replaced, written, stored.droppedRows() + dropped.sum()),
                        stored.listings(),
                        -dropped.sum()));
    }

    @Override
    public RoaringBitmap ownersDeletes(Snapshot attached, io.fedcat.data.file.DataFile file) {
        return new OwnersDeletes(io, layout, manifests, attachedFiles, attached).of(file);
    }

    @Override
    public boolean lacksChecksums(Snapshot attached) {
        return ManifestListPointer.parse(attached.metadata())
                .map(pointer -> pointer.sums() == null
                        && !pointer.wantsNoSums()
                        && new SnapshotSums(io, attached.id(), pointer).areNeeded())
                .orElse(true);
    }

    @Override
    public Optional<ExistingTable> inspectLater(Snapshot attached, String metadata) {
        return new Inspection(io).after(attached, layout.resolve(metadata), attachedFiles::listOf);
    }

    @Override
    public SumFiles sumFiles() {
        return new StoredSums(io, layout);
    }

    @Override
    public void findSumsIn(SumReader reader) {
        attachedFiles.findSumsIn(reader);
    }

    @Override
    public DeadFiles deadFiles() {
        return deadFiles;
    }

    @Override
    public MaskFiles maskFiles() {
        return new IcebergMaskFiles(io, layout);
    }

    @Override
    public Difference difference(Snapshot from, Snapshot to, Projection columns) {
        Difference difference = new FileListing(this, manifests, columns, columns).difference(from, to);
        difference.added().forEach(this::readable);
        return difference;
    }

    @Override
    public Optional<Totals> totals(Snapshot snapshot, Projection columns) {
        return new FileListing(this, manifests, columns, columns).totals(snapshot);
    }

    @Override
    public IcebergNamePlates namePlates() {
        return new IcebergNamePlates(io, layout, tenancy);
    }

    @Override
    public Map<Integer, String> lastColumnNames() {
        return attempt("list", () -> new FoldedNamesakes(io, layout, tenancy).lastColumnNames());
    }

    @Override
    public Set<Long> foldedNamesakes(LongPredicate tableIds) {
        return new FoldedNamesakes(io, layout, tenancy).among(tableIds);
    }

    @Override
    public Set<Long> namelessTables(LongPredicate tableIds) {
        return attempt("list", () -> new FoldedNamesakes(io, layout, tenancy).nameless(tableIds));
    }

    @Override
    public RescuedRows rescuedRows() {
        return new RescuedFiles(io, layout);
    }

    @Override
    public SavedEdits savedEdits() {
        return editNotes;
    }

    @Override
    public FileInventory inventory() {
        return new IcebergInventory(io, layout);
    }

    @Override
    public Snapshot scrub(long token, Projection columns, Snapshot base) {
        admit(token);
        StoredSnapshot stored = load(base);
        return attempt(
                "compact",
                () -> readBack.snapshot(
                        next(token, columns, stored).scrubbed(stored.droppedRows()), stored.listings(), 0));
    }

    @Override
    public boolean isClosedToPlainReaders(Snapshot snapshot) {
        return DeadEnd.isIn(snapshot.metadata());
    }

    @Override
    public Snapshot closedToPlainReaders(long token, Projection columns, Snapshot base, boolean closed) {
        admit(token);
        StoredSnapshot stored = load(base);
        return attempt(
                "fold", () -> readBack.snapshot(next(token, columns, stored).closed(closed), stored.listings(), 0));
    }

    @Override
    public OptionalLong scrubbedAt(Snapshot snapshot) {
        StoredSnapshot stored = load(snapshot);
        return stored.manifestPaths().allMatch(path -> layout.isOwn(layout.resolve(path)))
                ? stored.scrubbedAt()
                : OptionalLong.empty();
    }

    @Override
    public BatchReader originsIn(String path) {
        InputFile input = io.newInputFile(path);
        return attempt(
                "read a file of", () -> ParquetReader.open(io, whole(path, input), FileField.withOrigin(List.of())));
    }

    private static io.fedcat.data.file.DataFile whole(String path, InputFile input) {
        return new io.fedcat.data.file.DataFile(path, OwnFooter.of(input).rows(), input.getLength(), Map.of());
    }

    @Override
    public FileRemains remains(FileBounds bounds) {
        return attempt("list", () -> new Remains(io, layout).of(bounds));
    }

    @Override
    public long rowsLeftOfSnapshot(long token) {
        return attempt("list", () -> new Remains(io, layout).rowsOfSnapshot(token));
    }

    @Override
    public Snapshot salvage(long token, Projection columns, FileBounds bounds) {
        admit(token);
        return attempt("salvage", () -> {
            fence.keepBelow(token);
            Remains remains = new Remains(io, layout);
            Remains.Manifests manifests = remains.manifestsOf(bounds);
            List<DataFile> files = remains.filesOf(manifests);
            long rows = files.stream().mapToLong(DataFile::recordCount).sum();
            return readBack.snapshot(
                    next(token, columns, null).asSalvage().adding(files, manifests.schemas()), List.of(), rows);
        });
    }

    @Override
    public boolean stemsFromASalvage(FileBounds bounds) {
        Snapshot snapshot = bounds.snapshot();
        return snapshot != null
                && !NextSnapshot.lastSalvageIn(snapshot.metadata()).isEmpty();
    }

    @Override
    public long collect(Retention retention) {
        return collect(retention, true);
    }

    @Override
    public long collectReplaced(Retention retention) {
        return collect(retention, false);
    }

    private long collect(Retention retention, boolean listsData) {
        List<Retention.Store> retained = tenancy.retainedBy(retention);
        if (retained.isEmpty() || isOnlyAttached(retained)) {
            return 0;
        }
        admit(retention.lastToken());
        long freed = attempt("collect in", () -> {
            RetainedNames names = (listsData ? RetainedNames.NONE : retainedNames).of(retained, io, layout);
            retainedNames = names;
            return new Orphans(io, layout, names).delete(retention.lastToken(), retention::hasEnded, listsData);
        });
        badRecords().addMissingReceipts(retention::hasEnded);
        return freed;
    }

    @Override
    public long vacate(Retention.Departed source) {
        // A catalog that was restored from before this source departed still uses its files.
        return attempt("vacate", () -> {
            if (fence.highest() > source.version()) {
                return 0L;
            }
            // They go first, or a pass that is cut short would leave fewer rows than were confirmed.
            confirmations.deleteUpTo(source.lastToken());
            long keptBelow = fence.keptBelow();
            LongPredicate mayGo = token -> keptBelow <= token && token <= source.lastToken();
            if (keptBelow == 0) {
                // An export needs them to tell which of the kept rows are dead.
                editNotes.delete(mayGo);
                namePlates().remove();
            }
            Stream.concat(badRecords().names().stream(), badRecords().lost().stream())
                    .filter(name -> FileToken.of(name).stream().anyMatch(mayGo))
                    .forEach(badRecords()::delete);
            return new Orphans(io, layout, null).delete(source.version(), token -> token <= source.lastToken(), true)
                    + cache.deleteBelow(source.version())
                    + sumFiles().deleteAllBut(Set.of(), source.version(), source.version());
        });
    }

    @Override
    public Board noticeBoard() {
        return new FileBoard(io, layout);
    }

    @Override
    public List<String> kept() {
        return takeovers.kept();
    }

    @Override
    public void readKept(FileBounds shown, long alsoBelow, KeptRows into) {
        takeovers.readKept(shown, alsoBelow, into);
    }

    @Override
    public Map<Long, KeptDeaths> keptDeaths(long alsoBelow, BiConsumer<String, String> unreadable) {
        return takeovers.keptDeaths(alsoBelow, unreadable);
    }

    @Override
    public boolean isSalvaged() {
        return takeovers.isSalvaged();
    }

    @Override
    public void discardKept(long version) {
        takeovers.discardKept(version);
    }

    @Override
    public void noteDiscarded(FileBounds shown) {
        takeovers.noteDiscarded(shown);
    }

    @Override
    public Traces traces(long restoredAt) {
        return takeovers.traces(restoredAt);
    }

    @Override
    public void fenceBelow(long token) {
        takeovers.fenceBelow(token);
    }

    @Override
    public void beginRestore(long token, IssuedOrigins ofBackup) {
        takeovers.beginRestore(token, ofBackup);
    }

    @Override
    public void confirm(long token, long rows) {
        admit(token);
        attempt("write to", () -> {
            confirmations.raise(token, rows, fence.highest(), fence.keptBelow());
            return rows;
        });
    }

    @Override
    public long confirmedRows(long token) {
        // The fence is tested last, since a restored catalog raises it before it confirms anything.
        LongUnaryOperator rowsSince = attempt("list", confirmations::rowsSince);
        // No takeover, since a salvage's dry run asks this in quarantine too.
        return rowsSince.applyAsLong(Math.max(requireNotFenced(token), tenancy.restoredAt()));
    }

    @Override
    public CacheDirectory cache() {
        return cache;
    }

    public SupportsPrefixOperations io() {
        return io;
    }

    public Layout layout() {
        return layout;
    }

    public AttachedFiles attachedFiles() {
        return attachedFiles;
    }

    public IcebergCache icebergCache() {
        return cache;
    }

    @Override
    public void close() {
        manifests.clear();
        io.close();
    }

    void requireFields(Schema written, Projection columns) {
        List<FileField> fields = FileField.of(columns);
        for (int i = 0; i < columns.size(); i++) {
            // A reader would cast such a field, and so round or parse its values without an error.
            if (!Ranges.agrees(written, fields.get(i))) {
                throw new StoreException(
                        ("expected field %d of the attached table '%s' to be %s or narrower, for the column '%s'; found %s."
                                        + " Choose another field with: fedcat schema remap-column")
                                .formatted(
                                        fields.get(i).id(),
                                        tenancy.source(),
                                        fields.get(i).type(),
                                        fields.get(i).name(),
                                        written.findType(fields.get(i).id())));
            }
            if (columns.columns().get(i).key()
                    && !written.columns().isEmpty()
                    && written.findField(fields.get(i).id()) == null) {
                throw new StoreException(
                        "expected the attached table '%s' to have the key '%s' as field %d; found no such field. %s"
                                .formatted(
                                        tenancy.source(),
                                        fields.get(i).name(),
                                        fields.get(i).id(),
                                        waysOut()));
            }
        }
    }

    List<Listing> attached(Snapshot snapshot) {
        try {
            return AttachedSnapshot.listings(io, layout.root(), snapshot);
        } catch (MissingDataException e) {
            throw MissingDataException.unlessOutOfReach(
                    "could not read snapshot %d of the attached table '%s', which its owner may have expired. %s"
                            .formatted(snapshot.id(), tenancy.source(), waysOut()),
                    e);
        }
    }

    private String waysOut() {
        return ("To attach its current snapshot: fedcat table attach-iceberg %1$s METADATA --source %2$s --replace."
                        + " To go on without its rows: fedcat table detach %1$s %2$s --discard")
                .formatted(tenancy.table(), tenancy.source());
    }

    /** Nothing vouches for an attached file as a whole. Its length shows at least that it was not cut short, or replaced by another. */
    private void requireLength(io.fedcat.data.file.DataFile file) {
        if (layout.isOwn(file.path())) {
            return;
        }
        InputFile input = io.newInputFile(file.path());
        long length = attempt("read a file of", () -> ReachedFile.isProvedAbsent(input) ? -1 : input.getLength());
        if (length != file.bytes()) {
            throw new MissingDataException(
                    "expected the attached file %s to have %d bytes, as its manifest says; found %s. %s"
                            .formatted(file.path(), file.bytes(), length < 0 ? "no such file" : length, waysOut()));
        }
    }

    /** fedcat has written nothing at such a location, and may have no right to list it. */
    private static boolean isOnlyAttached(List<Retention.Store> retained) {
        return retained.stream()
                .allMatch(store -> store.manifests().isEmpty()
                        && !store.snapshots().isEmpty()
                        && store.snapshots().stream().allMatch(Snapshot::wasAttached));
    }

    /** Whoever has a token of a restored catalog is past its quarantine, and takes over a store that its check never saw. */
    private void admit(long token) {
        long highest = requireNotFenced(token);
        if (highest < tenancy.restoredAt()) {
            fenceBelow(tenancy.restoredAt());
        }
    }

    /** Returns the token of the newest restore that took the store over, or 0. */
    private long requireNotFenced(long token) {
        long highest = attempt("list", fence::highest);
        if (token < Math.max(highest, tenancy.restoredAt())) {
            throw FencedException.byRestore(layout.home());
        }
        return highest;
    }

    StoredSnapshot load(Snapshot pointer) {
        return StoredSnapshot.load(io, layout.resolve(pointer.metadata()), pointer.id());
    }

    private Stream<Listing> loose(FileBounds bounds) {
        return bounds.manifests().stream()
                .map(manifest -> Listing.loose(io, layout.resolveManifest(manifest.path()), manifest.rows()));
    }

    private NextSnapshot next(long token, Projection columns, @Nullable StoredSnapshot base) {
        return new NextSnapshot(io, layout, tenancy.table().toString(), token, columns, base);
    }

    private ParquetWriter writer(long token, Projection columns) {
        return new ParquetWriter(io, FileField.of(columns), () -> layout.newDataFile(token));
    }

    private <T> T attempt(String verb, Supplier<T> work) {
        return layout.attempt(verb, work);
    }

    @Override
    public IcebergBadRecords badRecords() {
        return new IcebergBadRecords(deadFiles.io(), deadFiles.layout(), deadFiles.admit());
    }
}
