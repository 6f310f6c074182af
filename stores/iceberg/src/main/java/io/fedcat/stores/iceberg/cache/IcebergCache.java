package io.fedcat.stores.iceberg.cache;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.data.util.Futures;
import io.fedcat.data.util.Sha256;
import io.fedcat.data.util.SharedThreads;
import io.fedcat.data.util.Slices;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.CatalogException;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.CacheDirectory.Selection;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.cached.DecodedRange;
import io.fedcat.stores.cached.FreshRows;
import io.fedcat.stores.cached.LaneRanges;
import io.fedcat.stores.cached.MovingFile;
import io.fedcat.stores.cached.Sieve;
import io.fedcat.stores.cached.Voucher;
import io.fedcat.stores.iceberg.io.FileLengths;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.parquet.CachedRows;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.IcebergTypes;
import io.fedcat.stores.parquet.OwnFooter;
import io.fedcat.stores.parquet.ParquetReader;
import io.fedcat.stores.parquet.SignedFile;
import io.fedcat.stores.parquet.bounded.HeapBudget;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.SupportsPrefixOperations;
import org.apache.iceberg.types.Conversions;

/**
 * The directory {@code cache} beside a file store's {@code data} and {@code metadata}. Its files are like the store's own, but
 * also have each row's lane and position, by which parts of them are read and copied.
 *
 * <p>A restored catalog has a cache of its own there, whose names begin with its first version. An earlier one may have positions
 * beyond the backup, which a log that was restored too gives to other records.
 */
public final class IcebergCache implements CacheDirectory {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final Pattern NAME = Pattern.compile("(?:r(\\d{1,18})-)?v(0\\d{18})-.*");
    private static final Executor DELETERS = new SharedThreads("cache-deleter", 16);
    private static final int DELETIONS_IN_A_ROW = 16;
    private static final String SORTED = ".sorted";
    private static final String SIGNED = ".signed";

    /** It has bounds, so a purge erases it as it does any page that no index lists. */
    private static final String REGISTER = ".register.page";

    private final SupportsPrefixOperations io;
    private final Layout layout;
    private final long restoredAt;
    private final boolean isLocal;
    private final String files;
    private final String indexes;
    private final String heads;
    private final String renumbered;
    private final String notes;
    private final String ownPrefix;
    private final Signers signers;
    private final FreshBytes fetchedLately;
    private final Optional<CachedDraft.Vouching> vouching;

    public IcebergCache(SupportsPrefixOperations io, Layout layout, long restoredAt) {
        this(io, layout, restoredAt, new Signers(io, layout, ownPrefix(restoredAt)), Optional.empty());
    }

    private IcebergCache(
            SupportsPrefixOperations io,
            Layout layout,
            long restoredAt,
            Signers signers,
            Optional<CachedDraft.Vouching> vouching) {
        this.signers = signers;
        this.vouching = vouching;
        this.io = io;
        this.fetchedLately = new FreshBytes(io);
        this.layout = layout;
        this.restoredAt = restoredAt;
        this.isLocal = new Location(layout.home()).isLocal();
        this.files = layout.home() + "/cache/files/";
        this.indexes = layout.home() + "/cache/indexes/";
        this.heads = layout.home() + "/cache/heads/";
        this.renumbered = layout.home() + "/cache/renumbered/";
        this.notes = layout.home() + "/cache/notes/";
        this.ownPrefix = ownPrefix(restoredAt);
    }

    private static String ownPrefix(long restoredAt) {
        return restoredAt == 0 ? "v" : "r" + restoredAt + "-v";
    }

    @Override
    public CacheDirectory vouching(Voucher voucher, BiPredicate<Voucher, Selection> bearsOut) {
        return new IcebergCache(
                io, layout, restoredAt, signers, Optional.of(new CachedDraft.Vouching(signers, voucher, bearsOut)));
    }

    @Override
    public CachedFile write(long version, Projection columns, List<Selection> copied, FreshRows fresh) {
        // A patch's ranges have positions that it lacks, so they do not say where its rows are.
        boolean sorted = vouching.filter(own -> own.voucher().sieve().isAll()).isPresent()
                && copied.isEmpty()
                && new LaneRanges(fresh.ranges()).toList().equals(fresh.ranges());
        return write(version, sorted ? SORTED : "", columns, draft -> {
            copied.forEach(draft::add);
            try (BatchReader rows = CachedRows.fresh(fresh.ranges(), fresh.read())) {
                draft.addFresh(fresh, into -> into.addAll(rows));
            }
        });
    }

    @Override
    public CachedFile writeQuickly(long version, Projection columns, List<Selection> copied, FreshRows fresh) {
        return write(version, columns, draft -> {
            copied.forEach(draft::add);
            draft.addFresh(fresh, into -> CachedRows.addQuickly(fresh.ranges(), fresh.read(), into));
        });
    }

    private CachedFile write(long version, Projection columns, Consumer<CachedDraft> addRows) {
        return write(version, "", columns, addRows);
    }

    private CachedFile write(long version, String note, Projection columns, Consumer<CachedDraft> addRows) {
        String path = newPath(files, version, (vouching.isPresent() ? SIGNED : "") + note + ".parquet");
        try (CachedDraft draft = new CachedDraft(io, columns, path, prefix(version), vouching)) {
            addRows.accept(draft);
            return cached(draft.save(), columns).omitting(draft.omissions());
        }
    }

    @Override
    public CachedFile writeSegment(long version, Projection columns, List<DecodedRange> rows, Runnable onEncoded) {
        return write(version, columns, segment -> {
            rows.forEach(some -> segment.addFresh(
                    some.asFresh(),
                    into -> into.addAll(FileField.withPlace(some.range().lane(), some.reader()))));
            segment.finish();
            onEncoded.run();
        });
    }

    @Override
    public CachedFile merge(long version, Projection columns, List<Selection> parts) {
        return write(version, columns, draft -> parts.forEach(draft::addWhole));
    }

    /** What a hand-off reads through. */
    public MovingRows moving(Projection columns) {
        return new MovingRows(io, signers, FileField.of(columns));
    }

    public static CachedFile cached(org.apache.iceberg.DataFile file, Projection columns) {
        Metrics all = new Metrics(
                file.recordCount(), null, null, file.nullValueCounts(), null, file.lowerBounds(), file.upperBounds());
        return cached(file.location(), file.fileSizeInBytes(), all, columns);
    }

    private static CachedFile cached(String path, long bytes, Metrics file, Projection columns) {
        Map<Integer, CachedFile.FieldMetrics> metrics = new HashMap<>();
        for (FileField field : FileField.of(columns).subList(0, columns.size())) {
            Long nulls = file.nullValueCounts().get(field.id());
            if (nulls != null) {
                metrics.put(
                        field.id(),
                        new CachedFile.FieldMetrics(
                                nulls,
                                file.lowerBounds().get(field.id()),
                                file.upperBounds().get(field.id())));
            }
        }
        return new CachedFile(path, file.recordCount(), bytes, metrics);
    }

    @Override
    public BatchReader read(DataFile file, List<LaneRange> ranges, Sieve sieve, Projection columns) {
        List<FileField> fields = FileField.ofCached(columns);
        return CachedRows.within(ParquetReader.open(io, file, fields), fields, ranges, sieve)
                .map(batch -> batch.withColumns(batch.columns().subList(0, columns.size())));
    }

    @Override
    public boolean isRemote() {
        return !isLocal;
    }

    /** What to read a cached file through, if its voucher may just have been checked. */
    public FileIO ioFor(DataFile file, FileIO otherwise) {
        return fetchedLately.ifKept(file, otherwise);
    }

    @Override
    public Optional<Signed> signed(DataFile file, Projection allColumns, boolean isToBeRead) {
        FileIO fetched = isLocal ? io : fetchedLately.fetch(file, isToBeRead);
        return SignedFile.open(fetched, file, FileField.ofCached(allColumns), signers, any -> true)
                // It has no bounds then, as when a column has been widened since.
                .or(() -> SignedFile.open(fetched, file, FileField.withOrigin(List.of()), signers, any -> true))
                .map(opened -> {
                    try (opened) {
                        Voucher voucher = Voucher.decode(opened.statement(), file.rows());
                        return new Signed(
                                cached(file.path(), file.bytes(), opened.metrics(), allColumns)
                                        .omitting(voucher.omissions())
                                        .withDigest(opened.digest()),
                                voucher);
                    }
                });
    }

    @Override
    public Set<String> listSigners() {
        return signers.list();
    }

    @Override
    public boolean isNamedAsSigned(CachedFile file) {
        return file.name().contains(SIGNED + ".");
    }

    @Override
    public BatchReader read(MovingFile file, Projection columns) {
        return moving(columns).read(file);
    }

    @Override
    public boolean isSorted(DataFile file) {
        return file.digest().isEmpty() && Layout.nameOf(file.path()).contains(SORTED + ".");
    }

    @Override
    public Optional<DataFile> withRows(String fileName, long bytes) {
        if (!fileName.endsWith(".parquet") || fileName.contains(".deletes.")) {
            return Optional.empty();
        }
        String path = pathOf(fileName);
        return Optional.of(
                new DataFile(path, OwnFooter.of(io.newInputFile(path, bytes)).rows(), bytes, Map.of()));
    }

    @Override
    public BatchReader readPlaces(DataFile file) {
        return CachedRows.places(io, file);
    }

    @Override
    public DataFile describe(CachedFile file, Projection columns) {
        Map<Integer, DataFile.Range> ranges = new HashMap<>();
        List<FileField> fields = FileField.of(columns);
        for (int i = 0; i < columns.size(); i++) {
            FileField field = fields.get(i);
            CachedFile.FieldMetrics metrics = file.metrics().get(field.id());
            if (metrics != null && metrics.lower() != null && metrics.upper() != null) {
                ranges.put(
                        columns.columns().get(i).id(),
                        new DataFile.Range(value(field, metrics.lower()), value(field, metrics.upper())));
            }
        }
        return new DataFile(file.path(), file.rows(), file.bytes(), ranges, file.digest());
    }

    @Override
    public String pathOf(String fileName) {
        return files + fileName;
    }

    @Override
    public Map<String, Long> listFiles() {
        return list(files);
    }

    @Override
    public Map<String, Long> lengthsOf(Set<String> fileNames) {
        return FileLengths.of(
                io,
                files,
                fileNames.stream()
                        .filter(name -> isOwn(name) && !name.contains("/"))
                        .collect(Collectors.toSet()));
    }

    @Override
    public long versionOf(String fileName) {
        Matcher name = NAME.matcher(fileName);
        return name.matches() ? Long.parseLong(name.group(2)) : 0;
    }

    @Override
    public boolean hasFile(String name) {
        try {
            return io.newInputFile(files + name).exists();
        } catch (RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new StoreException("could not look for " + files + name, e);
        }
    }

    @Override
    public void deleteFiles(Collection<String> names) {
        deleteAll(names.stream().map(name -> files + name).toList());
    }

    @Override
    public String writePage(long version, byte[] content) {
        return write(newPath(files, version, ".page"), content);
    }

    @Override
    public byte[] readPage(String name) {
        return readIfPresent(files + name);
    }

    @Override
    public void writeRegister(long version, byte[] content) {
        byte[] signature = signers.signer(prefix(version)).sign(digestOfRegister(content));
        write(
                newPath(files, version, REGISTER),
                new ByteWriter().bytes(signature).bytes(content).toArray());
    }

    @Override
    public byte[] readRegister() {
        // The newest may be unfinished.
        return listFiles().keySet().stream()
                .filter(name -> name.endsWith(REGISTER))
                .sorted(Comparator.reverseOrder())
                .limit(2)
                .flatMap(name -> verifiedRegister(readIfPresent(files + name)).stream())
                .findFirst()
                .orElse(new byte[0]);
    }

    private Optional<byte[]> verifiedRegister(byte[] stored) {
        try {
            ByteReader in = new ByteReader(stored);
            byte[] signature = in.bytes();
            return Optional.of(in.bytes()).filter(content -> signers.isTrusted(digestOfRegister(content), signature));
        } catch (CatalogException malformed) {
            return Optional.empty();
        }
    }

    /** It is longer than a file's digest, so neither's signature passes for the other's. */
    private static byte[] digestOfRegister(byte[] content) {
        return new ByteWriter().text(REGISTER).raw(Sha256.of(content)).toArray();
    }

    @Override
    public void writeHead(String name, byte[] content) {
        layout.createIfLocal(heads);
        write(heads + prefix(0) + name, content);
    }

    @Override
    public byte[] readHead(String name) {
        return readIfPresent(heads + prefix(0) + name);
    }

    @Override
    public Set<String> listHeads() {
        int length = prefix(0).length();
        return list(heads).keySet().stream().map(name -> name.substring(length)).collect(Collectors.toSet());
    }

    @Override
    public void deleteHeads(Collection<String> names) {
        deleteAll(names.stream().map(name -> heads + prefix(0) + name).toList());
    }

    @Override
    public List<String> listIndexes() {
        // Every query lists hundreds of indexes, and on a disk their lengths would cost a system call each.
        String[] local = isLocal ? new File(indexes).list() : null;
        Stream<String> names = local == null
                ? list(indexes).keySet().stream()
                : Stream.of(local).filter(this::isOwn);
        return names.sorted(Comparator.reverseOrder()).toList();
    }

    @Override
    public byte[] readIndex(String name) {
        return readIfPresent(indexes + name);
    }

    @Override
    public byte[] readCollectorsNotes() {
        return list(notes).keySet().stream()
                .max(Comparator.naturalOrder())
                .map(name -> readIfPresent(notes + name))
                .orElse(new byte[0]);
    }

    @Override
    public void replaceCollectorsNotes(byte[] content) {
        Set<String> earlier = list(notes).keySet();
        try {
            write(newPath(notes, 0, ".notes"), content);
        } finally {
            // On a full disk, each attempt would otherwise leave an empty file.
            earlier.forEach(name -> delete(notes + name));
        }
    }

    private byte[] readIfPresent(String path) {
        try (InputStream in = io.newInputFile(path).newStream()) {
            return new HeapBudget(path).readAll(in);
        } catch (NotFoundException collected) {
            return new byte[0];
        } catch (IOException | RuntimeException e) {
            throw new StoreException("could not read " + path, e);
        }
    }

    @Override
    public String writeIndex(long version, byte[] content) {
        return write(newPath(indexes, version, ".index"), content);
    }

    /** Returns the file's name. */
    private String write(String path, byte[] content) {
        try (OutputStream out = io.newOutputFile(path).createOrOverwrite()) {
            out.write(content);
        } catch (IOException | RuntimeException e) {
            throw new StoreException("could not write " + path, e);
        }
        return Layout.nameOf(path);
    }

    @Override
    public void deleteIndex(String name) {
        delete(indexes + name);
    }

    /** The same directory, reached through another FileIO. */
    public IcebergCache through(SupportsPrefixOperations other) {
        return new IcebergCache(other, layout, restoredAt);
    }

    /** A new path among the cached files, for a file that the collector is to delete by the same rule as theirs. */
    public String newFile(long version, String suffix) {
        return newPath(files, version, suffix);
    }

    /** A new path for one of the {@link io.fedcat.stores.iceberg.Copies} that serve the cuts of one schema. */
    public String newRenumbered(long schemaId, String suffix) {
        return newPath(renumbered, schemaId, suffix);
    }

    /** The path of a file that serves all cuts of one schema, and whose content follows from its name. */
    public String renumbered(long schemaId, String name) {
        return renumbered + prefix(schemaId) + name;
    }

    /** Their lengths, by their paths and in the order of those. */
    public Map<String, Long> listRenumbered(long schemaId) {
        Map<String, Long> lengths = new TreeMap<>();
        list(renumbered).forEach((name, bytes) -> {
            if (name.startsWith(prefix(schemaId))) {
                lengths.put(renumbered + name, bytes);
            }
        });
        return lengths;
    }

    @Override
    public long deleteOfEndedSchemas(long schemaId, long horizon) {
        Map<String, Long> copies = list(renumbered);
        // A schema's id is the version at which it began, and at which the one before it ended.
        String oldestRetained = Stream.concat(Stream.of(prefix(schemaId)), copies.keySet().stream())
                .map(name -> name.substring(0, prefix(schemaId).length()))
                .filter(began -> began.compareTo(prefix(horizon)) <= 0)
                .max(Comparator.naturalOrder())
                .orElse("");
        copies.keySet().removeIf(name -> name.compareTo(oldestRetained) >= 0);
        copies.keySet().forEach(name -> delete(renumbered + name));
        return copies.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Deletes all that was written for versions below this one, and returns its size. A later restore's cache stays. */
    public long deleteBelow(long version) {
        return deleteIf(name -> restoreOf(name) <= version && Long.parseLong(name.group(2)) < version);
    }

    /** Deletes the caches of the catalogs that came before this restore. */
    public void deleteBefore(long restoredAt) {
        deleteIf(name -> restoreOf(name) < restoredAt);
    }

    private long deleteIf(Predicate<Matcher> obsolete) {
        long freed = 0;
        for (String directory : List.of(heads, indexes, files, renumbered, notes, layout.signers())) {
            for (Map.Entry<String, Long> file : listAll(directory).entrySet()) {
                Matcher name = NAME.matcher(file.getKey());
                if (name.matches() && obsolete.test(name)) {
                    delete(directory + file.getKey());
                    freed += file.getValue();
                }
            }
        }
        return freed;
    }

    private static long restoreOf(Matcher name) {
        return name.group(1) == null ? 0 : Long.parseLong(name.group(1));
    }

    private boolean isOwn(String name) {
        return name.startsWith(ownPrefix) && NAME.matcher(name).matches();
    }

    private Map<String, Long> list(String directory) {
        Map<String, Long> lengths = listAll(directory);
        lengths.keySet().removeIf(name -> !isOwn(name));
        return lengths;
    }

    private Map<String, Long> listAll(String directory) {
        try {
            Map<String, Long> lengths = new HashMap<>();
            io.listPrefix(directory).forEach(file -> lengths.put(Layout.nameOf(file.location()), file.size()));
            return lengths;
        } catch (RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new StoreException("could not list " + directory, e);
        }
    }

    private void delete(String path) {
        try {
            io.deleteFile(path);
        } catch (RuntimeException e) {
            throw new StoreException("could not delete " + path, e);
        }
    }

    /** A busy table leaves dozens of files a second, and on S3 each request takes longer than that allows. */
    private void deleteAll(List<String> paths) {
        List<CompletableFuture<Void>> deletions = Slices.of(paths, path -> 1, DELETIONS_IN_A_ROW).stream()
                .map(some -> CompletableFuture.runAsync(
                        () -> some.forEach(this::delete), paths.size() > DELETIONS_IN_A_ROW ? DELETERS : Runnable::run))
                .toList();
        deletions.forEach(Futures::await);
    }

    /** Names sort by version, and then by the writer's clock. */
    private String newPath(String directory, long version, String suffix) {
        // It is made for each file, since anyone may delete it.
        layout.createIfLocal(directory);
        HexFormat hex = HexFormat.of();
        return directory
                + prefix(version)
                + hex.toHexDigits(System.currentTimeMillis())
                + hex.toHexDigits(RANDOM.nextLong())
                + suffix;
    }

    private String prefix(long version) {
        return ownPrefix + String.format(Locale.ROOT, "%019d-", version);
    }

    private static Object value(FileField field, ByteBuffer bound) {
        return IcebergTypes.toValue(Conversions.fromByteBuffer(IcebergTypes.of(field.type()), bound), field.type());
    }
}
