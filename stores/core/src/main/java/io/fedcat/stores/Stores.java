package io.fedcat.stores;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.Reserve;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.attach.ExistingTable;
import io.fedcat.stores.core.DeadRows;
import io.fedcat.stores.core.MarkedLanes;
import io.fedcat.stores.core.Opened;
import io.fedcat.stores.core.OwnLocations;
import io.fedcat.stores.core.PlateDirectory;
import io.fedcat.stores.core.RowStorePlates;
import io.fedcat.stores.core.SumKeeping;
import io.fedcat.stores.core.cache.HiddenRows;
import io.fedcat.stores.core.cache.TableCache;
import io.fedcat.stores.core.watch.LogWatches;
import io.fedcat.stores.location.AllowedLocations;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.location.StoreMarker;
import io.fedcat.stores.location.Tenancy;
import io.fedcat.stores.propose.LogSample;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Opens the stores behind sources, through the providers on the class path, and keeps each for as long as it is
 * used. Ask for a store again for each piece of work, since new credentials open it anew, and the old one is closed an hour later.
 * A process needs one of these. It is safe for any number of threads.
 */
public final class Stores implements AutoCloseable {
    private static final Executor AN_HOUR_LATER = CompletableFuture.delayedExecutor(1, TimeUnit.HOURS);

    /** Finding them reads every jar, which is too slow for each of many thousand tables. */
    private static final Map<Class<?>, List<?>> PROVIDERS = new ConcurrentHashMap<>();

    private final Opened<Store> opened;
    private final Opened<TableCache> caches;
    private final StoreSettings settings;
    private final OwnLocations ownLocations;
    private final LogWatches watches;
    private final boolean sharesThreads;
    private final DeadRows deadRows = new DeadRows(this);
    private final HiddenRows hiddenRows = new HiddenRows(this);
    private final Map<Store, Long> postedSchemas = Collections.synchronizedMap(new WeakHashMap<>());

    public Stores() {
        this(StoreSettings.ofThisProcess());
    }

    public Stores(StoreSettings settings) {
        this(settings, true);
    }

    private Stores(StoreSettings settings, boolean sharesThreads) {
        this.sharesThreads = sharesThreads;
        // The environment's list is read once, so that a malformed one fails here.
        this.settings = settings.confinedTo(settings.locations());
        this.settings.locations().fixedParts().forEach(Disk::followNoLinksBelow);
        this.opened = new Opened<>(this.settings, Store::close, AN_HOUR_LATER);
        this.caches = new Opened<>(this.settings, TableCache::awaitUpkeep, AN_HOUR_LATER);
        this.ownLocations = new OwnLocations(location -> find(FileStore.Provider.class, location), this.settings);
        this.watches = new LogWatches(this.settings, tenancy -> (LogStore.Provider) providerOf(tenancy), tenancy ->
                (LogStore) opened.get(tenancy, this::open));
    }

    /**
     * Stores whose cache is written on the calling thread, and not on threads that the whole process shares. The caller can then
     * account for the work, and a store that hangs holds up no other table.
     */
    public static Stores onCallingThreads(StoreSettings settings) {
        return new Stores(settings, false);
    }

    /** Where to run work that could go to a shared executor. */
    public Executor executor(Executor shared) {
        return sharesThreads ? shared : Runnable::run;
    }

    public StoreSettings settings() {
        return settings;
    }

    public AllowedLocations allowedLocations() {
        return settings.locations();
    }

    public OwnLocations ownLocations() {
        return ownLocations;
    }

    public LogWatches watches() {
        return watches;
    }

    public LogStore log(Table table, Source source) {
        return open(table, source, LogStore.class);
    }

    public RowStore rows(Table table, Source source) {
        return open(table, source, RowStore.class);
    }

    /** A log or a row store, for those who pass its rows on. */
    public LaneStore lanes(Table table, Source source) {
        LaneStore store = open(table, source, LaneStore.class);
        return store instanceof LogStore log ? new MarkedLanes(log, Tenancy.of(table, source), source.lanes()) : store;
    }

    public FileStore files(Table table, Source source) {
        return open(table, source, FileStore.class);
    }

    /** The rows of the table's logs and row stores as Parquet. Ask again for each cut, since the cache moves with the file store. */
    public TableCache cache(Table table) {
        return TableCache.homeOf(table)
                .map(home -> caches.get(Tenancy.of(table, home), tenancy -> new TableCache(this)))
                .orElseGet(() -> new TableCache(this));
    }

    public DeadRows deadRows() {
        return deadRows;
    }

    public HiddenRows hiddenRows() {
        return hiddenRows;
    }

    /** A store of any kind. */
    public Store open(Table table, Source source) {
        Store store = opened.get(Tenancy.of(table, source), this::open);
        if (store instanceof FileStore files && source.showsAttachedTable()) {
            files.findSumsIn(new SumKeeping(this, table));
        }
        return store;
    }

    /**
     * The survey: checks that a source's store holds what a cut says that it does. It only reads, and it reads no row. An attached
     * table passes, since no row has been moved into it.
     *
     * @throws StoreException if the store lacks something, or cannot be asked
     */
    public void requireSound(Table table, Source source) {
        if (source.kind() == SourceKind.LOG) {
            log(table, source).check(source.lanes());
        } else if (source.kind() == SourceKind.ROWS) {
            RowStore store = rows(table, source);
            EachLane.map(IntStream.range(0, source.lanes().count()).boxed().toList(), lane -> {
                store.requireHeld(LaneRange.shownBy(source, lane));
                return lane;
            });
        } else if (!source.showsAttachedTable()) {
            files(table, source).requireAllFiles(source.files());
        }
    }

    /**
     * Checks that this process has a way to a source's store: the network, the credentials and the right disk. It writes nothing, and
     * may block for as long as the store's client retries.
     *
     * @throws StoreException if it has not
     */
    public void requireReachable(Table table, Source source) {
        // Opening refuses a location that this process may not use.
        open(table, source);
        if (!source.showsAttachedTable()) {
            Location location = new Location(source.location());
            provider(source.kind(), location).probe(location, settings);
        }
        if (source.kind() == SourceKind.LOG) {
            log(table, source).checkGrownLanes(source.lanes());
        } else {
            requireMarker(table, source);
        }
    }

    /** Gives a collector the {@link Reserve} of a source whose disk is full. */
    public void makeRoomToCollect(Table table, Source source) {
        // Opening refuses a location that this process may not use.
        open(table, source);
        reserveAt(source.location()).ifPresent(Reserve::releaseIfFull);
    }

    /** Ends {@link #makeRoomToCollect}. It writes to the location, so the store must have been {@linkplain #requireSound surveyed}. */
    public void keepRoomToCollect(Table table, Source source) {
        open(table, source);
        if (!source.showsAttachedTable()) {
            reserveAt(source.location()).ifPresent(Reserve::replenish);
        }
    }

    private static Optional<Reserve> reserveAt(String address) {
        return Optional.of(new Location(address)).filter(Location::isLocal).map(local -> new Reserve(local.path()));
    }

    /** The store of a source that has departed. */
    public Store open(CatalogId catalogId, TableName table, Retention.Departed source) {
        return opened.get(Tenancy.of(catalogId, table, source), this::open);
    }

    /**
     * Takes over the store of a restored table, in case the restore's check never saw it: it was out of reach, or has been attached
     * or relocated since. Whoever writes or collects calls this first, but only once the table has left its quarantine.
     */
    public void takeOverIfRestored(Table table, Source source) {
        if (table.restoredAt() > 0) {
            takeOver(table, source, table.restoredAt());
        }
    }

    /**
     * Opens the store of a source that has departed. If it departed after a restore that never saw it, what another catalog has left
     * there is first taken over, and so {@linkplain Store#kept kept}.
     *
     * @param restoredAt the first version of the catalog's last restore, or 0
     */
    public Store openToVacate(CatalogId catalogId, TableName table, Retention.Departed source, long restoredAt) {
        Store store = open(catalogId, table, source);
        // Any other source at the location makes it again.
        reserveAt(source.location()).ifPresent(Reserve::release);
        if (source.tableId() < restoredAt
                && restoredAt < source.version()
                && store.traces(restoredAt).lastOlderWrite().isPresent()) {
            if (store instanceof RowStore rows) {
                rows.takeOver(restoredAt, LaneBounds.NONE);
            } else if (store instanceof FileStore files) {
                files.fenceBelow(restoredAt);
            }
        }
        return store;
    }

    /**
     * Makes a source's store a restored catalog's: the catalog that was backed up can then neither write to it nor delete what the
     * restored table shows. It erases nothing, and doing it again does no harm.
     *
     * @param restoredAt the restored catalog's first version
     */
    public void takeOver(Table table, Source source, long restoredAt) {
        // A takeover writes, and would succeed on any disk.
        requireMarker(table, source);
        if (source.kind() == SourceKind.LOG) {
            // Only a collector that has reached a hold's version can move it.
            join(table, source, restoredAt);
            log(table, source).keepAfterRestore(restoredAt, source.lanes());
        } else if (source.kind() == SourceKind.ROWS) {
            rows(table, source).takeOver(restoredAt, source.lanes());
        } else if (!source.showsAttachedTable()) {
            files(table, source).fenceBelow(restoredAt);
        }
    }

    /**
     * Checks that a row or file store has the source's marker, if the source has one.
     *
     * @throws io.fedcat.data.error.MissingDataException that says what to create if this is the right place
     */
    public void requireMarker(Table table, Source source) {
        if (source.marker() != null) {
            // Opening refuses a location that this process may not use.
            open(table, source);
            Location location = new Location(source.location());
            provider(source.kind(), location).requireMarker(location, new StoreMarker(source.marker()), settings);
        }
    }

    /** Those at the location of a row store, or of a file store that fedcat writes to. */
    public NamePlates namePlates(Tenancy tenancy) {
        return tenancy.kind() == SourceKind.ROWS
                ? platesOfRows(tenancy)
                : ((FileStore) opened.get(tenancy, this::open)).namePlates();
    }

    /** Those at the locations of all of a table's own row and file stores, by the ids of their schemas. */
    public Map<Long, NamePlates.Plate> namePlatesAround(Table table) {
        Map<Long, NamePlates.Plate> plates = new TreeMap<>();
        table.sources().stream()
                .filter(source -> source.kind() != SourceKind.LOG && !source.showsAttachedTable())
                .forEach(source ->
                        plates.putAll(namePlates(Tenancy.of(table, source)).all()));
        return plates;
    }

    private RowStorePlates platesOfRows(Tenancy tenancy) {
        // Opening refuses a location that this process may not use.
        Store shared = opened.get(tenancy.ofNamesakes(), this::open);
        return tenancy.location().isLocal()
                ? new RowStorePlates(
                        new PlateDirectory(tenancy.location()
                                .path()
                                .resolve("fedcat-tables")
                                .resolve(tenancy.ofNamesakes().directoryName())),
                        any -> {})
                : new RowStorePlates(shared.noticeBoard(), shared::vacate);
    }

    /**
     * See {@link NamePlates}. Every writer calls it first, so a store's plate knows the fields of all its rows. It asks the store once for each schema.
     * If that fails, the next writer or collector does it.
     */
    public void postNamePlate(Table table, Source source) {
        if (source.kind() == SourceKind.LOG || source.showsAttachedTable()) {
            return;
        }
        try {
            Store store = open(table, source);
            if (postedSchemas.getOrDefault(store, 0L) != table.schema().id()) {
                requireMarker(table, source);
                namePlates(Tenancy.of(table, source)).post(table);
                postedSchemas.put(store, table.schema().id());
            }
        } catch (StoreException e) {
            System.getLogger(Stores.class.getName())
                    .log(System.Logger.Level.DEBUG, "Could not post the name of " + table.name(), e);
        }
    }

    /** Gives the table a hold on a log as of a version, by {@link LogStore#join} or {@link LogStore#rejoin}, and returns the floor. */
    public LaneVector join(Table table, Source log, long version) {
        return join(table, log, version, () -> false);
    }

    /** @param mayShare see {@link LogStore#join(long, int, boolean, BooleanSupplier)}. A hold that lies on a shared board stays there without it. */
    public LaneVector join(Table table, Source log, long version, BooleanSupplier mayShare) {
        // Only the publish of a process that has joined records a revision.
        return log(table, log)
                .join(version, log.lanes().count(), log.lanes().revision().size() > 0, mayShare);
    }

    /** See {@link LogStore.Provider#keepJoined}. It opens no store, and leaves every failure for a publisher to meet. */
    public Runnable keepJoined(Tenancy tenancy, long schemaId, Runnable needsPublisher) {
        try {
            return ((LogStore.Provider) providerOf(tenancy)).keepJoined(tenancy, settings, schemaId, needsPublisher);
        } catch (RuntimeException | LinkageError e) {
            needsPublisher.run();
            return () -> {};
        }
    }

    /** See {@link Store#vacate}. */
    public long vacate(CatalogId catalogId, TableName table, Retention.Departed source) {
        Store store = open(catalogId, table, source);
        long bytes = store.vacate(source);
        if (source.kind() == SourceKind.ROWS && store.traces(Long.MAX_VALUE).equals(Traces.NONE)) {
            platesOfRows(Tenancy.of(catalogId, table, source)).remove(source);
        }
        return bytes;
    }

    /**
     * Looks at an Iceberg table that is to be attached as history.
     *
     * @param metadata its current metadata file; or its directory, if that shows which one is current
     * @throws StoreException if fedcat could not read its rows right
     */
    public static ExistingTable inspect(String metadata) {
        return inspect(metadata, true, null);
    }

    /**
     * @param takesSums whether to read the files that need {@link io.fedcat.stores.attach.FileSums} to their ends
     */
    public static ExistingTable inspect(String metadata, boolean takesSums, FileStore.@Nullable Replaced replaced) {
        Location location = new Location(metadata);
        return provider(FileStore.Provider.class, SourceKind.FILES, location)
                .inspect(location, StoreSettings.ofThisProcess(), takesSums, replaced);
    }

    /**
     * Looks at a log that is to be attached. It is empty for one on the local disk.
     *
     * @throws StoreException if fedcat could not read its records right, as when it is compacted
     */
    public static Optional<ExistingLog> inspectLog(String address) {
        Location location = new Location(address);
        return provider(LogStore.Provider.class, SourceKind.LOG, location)
                .inspect(location, StoreSettings.ofThisProcess());
    }

    /** The locations of the logs on a server whose names match one in which {@code *} stands for any text. */
    public static List<String> listLogs(String pattern) {
        Location location = new Location(pattern);
        return provider(LogStore.Provider.class, SourceKind.LOG, location)
                .list(location, StoreSettings.ofThisProcess());
    }

    /** Reads some of the newest records of a log on a server, and changes nothing there. */
    public static LogSample sampleLog(String address) {
        Location location = new Location(address);
        return provider(LogStore.Provider.class, SourceKind.LOG, location)
                .sample(location, StoreSettings.ofThisProcess());
    }

    /** See {@link StoreProvider#probe}. */
    public static void probe(SourceKind kind, String address) {
        Location location = new Location(address);
        provider(kind, location).probe(location, StoreSettings.ofThisProcess());
    }

    /** See {@link StoreProvider#mark}. */
    public static Optional<String> mark(SourceKind kind, String address) {
        Location location = new Location(address);
        return provider(kind, location).mark(location, StoreSettings.ofThisProcess());
    }

    private <S extends Store> S open(Table table, Source source, Class<S> expected) {
        Store store = open(table, source);
        if (!expected.isInstance(store)) {
            throw new StoreException("expected '%s' to be a %s; found a source of kind %s"
                    .formatted(source.name(), expected.getSimpleName(), source.kind()));
        }
        return expected.cast(store);
    }

    private Store open(Tenancy tenancy) {
        return providerOf(tenancy).open(tenancy, settings);
    }

    /** Every store is opened or watched through this, so no worker or engine can forget the list. */
    private StoreProvider<?> providerOf(Tenancy tenancy) {
        allowedLocations()
                .require(tenancy.table(), tenancy.source(), tenancy.location().text());
        return provider(tenancy.kind(), tenancy.location());
    }

    private static StoreProvider<?> provider(SourceKind kind, Location location) {
        return switch (kind) {
            case LOG -> provider(LogStore.Provider.class, kind, location);
            case ROWS -> provider(RowStore.Provider.class, kind, location);
            case FILES -> provider(FileStore.Provider.class, kind, location);
        };
    }

    private static <P extends StoreProvider<?>> P provider(Class<P> type, SourceKind kind, Location location) {
        location.requireSameNameInEveryProcess();
        return find(type, location)
                .orElseThrow(() -> new StoreException(
                        "no store of kind %s on the class path opens '%s'; check the location's scheme"
                                .formatted(kind, location)));
    }

    private static <P extends StoreProvider<?>> Optional<P> find(Class<P> type, Location location) {
        return PROVIDERS
                .computeIfAbsent(
                        type,
                        absent -> ServiceLoader.load(type, Stores.class.getClassLoader()).stream()
                                .map(ServiceLoader.Provider::get)
                                .toList())
                .stream()
                .map(type::cast)
                .filter(provider -> provider.opens(location))
                .findFirst();
    }

    @Override
    public void close() {
        watches.close();
        caches.all().forEach(TableCache::awaitUpkeep);
        opened.all().forEach(Store::close);
        opened.clear();
        caches.clear();
    }
}
