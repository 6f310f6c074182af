package io.fedcat.stores.iceberg;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.table.Snapshot;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.Outage;
import io.fedcat.stores.SharedClients;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.attach.ExistingTable;
import io.fedcat.stores.iceberg.attached.AttachedSnapshot;
import io.fedcat.stores.iceberg.attached.Inspection;
import io.fedcat.stores.iceberg.attached.OwnerTables;
import io.fedcat.stores.iceberg.io.ConfinedFileIO;
import io.fedcat.stores.iceberg.io.EmptyFile;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.iceberg.io.LocalFileIO;
import io.fedcat.stores.iceberg.io.ReachedFile;
import io.fedcat.stores.iceberg.io.ShallowFileIO;
import io.fedcat.stores.iceberg.metadata.SampleManifest;
import io.fedcat.stores.location.AllowedLocations;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.location.StoreMarker;
import io.fedcat.stores.location.Tenancy;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SupportsPrefixOperations;
import org.jspecify.annotations.Nullable;

/** Opens an Iceberg table on the local disk, on S3, or through the FileIO that the setting {@code io-impl} names. */
public final class IcebergProvider implements FileStore.Provider {
    /**
     * A reader keeps its connection for as long as its file is open, and all stores of a process share one pool. With the
     * default of 50, a wide scan or one store that hangs would make the others time out.
     */
    private static final Map<String, String> S3 = Map.of(
            CatalogProperties.FILE_IO_IMPL,
            "org.apache.iceberg.aws.s3.S3FileIO",
            "http-client.apache.max-connections",
            "10000");

    private static final SharedClients<SupportsPrefixOperations> CLIENTS = new SharedClients<>(FileIO::close);

    @Override
    public boolean opens(Location location) {
        return true;
    }

    @Override
    public void loadLibraries() throws ClassNotFoundException {
        // Avro would leave the codec of manifests out without a word, if it were the first to try.
        Class.forName("org.xerial.snappy.Snappy");
        Class.forName("org.duckdb.DuckDBNative");
    }

    @Override
    public void warmUp() throws IOException {
        // With a region and keys of its own, the client looks for none.
        StoreSettings settings = new StoreSettings(Map.of(
                "s3://unused",
                Map.of("client.region", "us-east-1", "s3.access-key-id", "unused", "s3.secret-access-key", "unused")));
        CompletableFuture<Void> s3 = CompletableFuture.runAsync(
                () -> fileIo(new Location("s3://unused/unused"), settings).close());
        SampleManifest.writeAndRead();
        s3.join();
    }

    @Override
    public FileStore open(Tenancy tenancy, StoreSettings settings) {
        String root = Layout.rootOf(tenancy.location());
        SupportsPrefixOperations opened = fileIo(tenancy.location(), settings);
        SupportsPrefixOperations io = tenancy.location().isLocal() ? opened : new ShallowFileIO(opened);
        AllowedLocations allowed = settings.locations();
        return new IcebergStore(
                tenancy,
                allowed.allowsEverything()
                        ? io
                        : new ConfinedFileIO(io, root, path -> allowed.allows(tenancy.table(), path)));
    }

    @Override
    public void probe(Location location, StoreSettings settings) {
        if (location.isLocal()) {
            Disk.requireWritable(location.path());
            return;
        }
        try (SupportsPrefixOperations io = fileIo(location, settings)) {
            // The listing is lazy, and only its first page is fetched.
            boolean unused = io.listPrefix(Layout.rootOf(location) + "/fedcat/")
                    .iterator()
                    .hasNext();
        } catch (StoreException e) {
            throw e;
        } catch (RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new StoreException("could not list " + location, e);
        }
    }

    @Override
    public Optional<String> mark(Location location, StoreSettings settings) {
        if (location.isLocal()) {
            return Optional.of(StoreMarker.leaveIn(location.path()).uuid());
        }
        String directory = Layout.rootOf(location) + "/";
        try (SupportsPrefixOperations io = new ShallowFileIO(fileIo(location, settings))) {
            Stream<String> names = StreamSupport.stream(
                            io.listPrefix(directory + StoreMarker.PREFIX).spliterator(), false)
                    .map(file -> Layout.nameOf(file.location()));
            return Optional.of(StoreMarker.findOrCreate(
                            names, marker -> EmptyFile.create(io, directory + marker.name()))
                    .uuid());
        } catch (RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new StoreException("could not leave a marker in " + location, e);
        }
    }

    @Override
    public void requireMarker(Location location, StoreMarker marker, StoreSettings settings) {
        String path = Layout.rootOf(location) + "/" + marker.name();
        boolean exists;
        try (FileIO io = fileIo(location, settings)) {
            exists = !ReachedFile.isProvedAbsent(io.newInputFile(path));
        } catch (RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new StoreException("could not look for " + path, e);
        }
        if (!exists) {
            throw marker.missing(location.text(), "the empty file " + path);
        }
    }

    @Override
    public ExistingTable inspect(
            Location metadata, StoreSettings settings, boolean takesSums, FileStore.@Nullable Replaced replaced) {
        try (SupportsPrefixOperations io = fileIo(metadata, settings)) {
            Inspection inspection = new Inspection(metadata.isLocal() ? io : new ShallowFileIO(io));
            ExistingTable table = inspection.of(Layout.rootOf(metadata));
            return takesSums ? inspection.withSums(table, replaced) : table;
        }
    }

    @Override
    public Optional<String> tableAround(Location location, StoreSettings settings) {
        try (SupportsPrefixOperations io = fileIo(location, settings)) {
            return OwnerTables.around(io, location.isLocal() ? location.resolved() : Layout.rootOf(location));
        } catch (StoreException cannotBeOpened) {
            OutOfReachException.rethrowFrom(cannotBeOpened);
            // Whoever defines a table need not have its stores' settings. A mover checks again.
            return Optional.empty();
        }
    }

    @Override
    public List<String> maintainedLocations(Location location, Snapshot attached, StoreSettings settings) {
        List<String> locations = new ArrayList<>(List.of(location.text()));
        try (SupportsPrefixOperations io = fileIo(location, settings)) {
            OwnerTables.newestMetadataBeside(io, AttachedSnapshot.fileOf(Layout.rootOf(location), attached))
                    .ifPresent(table -> locations.addAll(OwnerTables.maintainedLocations(table)));
        } catch (StoreException cannotBeOpened) {
            // The location that the catalog knows is still checked.
        }
        return locations;
    }

    private static SupportsPrefixOperations fileIo(Location location, StoreSettings settings) {
        if (location.isLocal()) {
            return new LocalFileIO();
        }
        Map<String, String> properties = new HashMap<>(location.scheme().matches("s3[an]?") ? S3 : Map.of());
        properties.putAll(settings.at(location));
        String name = properties.get(CatalogProperties.FILE_IO_IMPL);
        if (name == null) {
            throw new StoreException(
                    "expected the setting io-impl for '%s', naming an Iceberg FileIO; found none".formatted(location));
        }
        return new ReachedFileIO(
                CLIENTS.lease(
                        List.of(location.scheme(), Map.copyOf(properties)), () -> load(name, properties, location)),
                new Outage());
    }

    private static SupportsPrefixOperations load(String name, Map<String, String> properties, Location location) {
        FileIO io;
        try {
            io = loadWithClient(name, properties, location);
        } catch (IllegalArgumentException e) {
            throw new StoreException("could not load %s; is it on the class path?".formatted(name), e);
        }
        if (io instanceof SupportsPrefixOperations listing) {
            return listing;
        }
        io.close();
        throw new StoreException("expected a FileIO that can list files, as the collector must; found " + name);
    }

    /**
     * Iceberg finds its classes through the thread's loader, and a FileIO makes its client at its first use. That may be on a
     * thread of an engine or of the common pool, whose loader lacks them. So the client is made here, which sends no request.
     */
    private static FileIO loadWithClient(String name, Map<String, String> properties, Location location) {
        Thread thread = Thread.currentThread();
        ClassLoader before = thread.getContextClassLoader();
        thread.setContextClassLoader(IcebergProvider.class.getClassLoader());
        try {
            FileIO io = CatalogUtil.loadFileIO(name, properties, null);
            try {
                InputFile unused = io.newInputFile(Layout.rootOf(location) + "/fedcat");
            } catch (RuntimeException e) {
                io.close();
                throw new StoreException("could not make a client for " + location, e);
            }
            return io;
        } finally {
            thread.setContextClassLoader(before);
        }
    }
}
