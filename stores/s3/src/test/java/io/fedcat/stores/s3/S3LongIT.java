package io.fedcat.stores.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.local.stores.S3Server;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.StoreAnswers;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.contract.EveryType;
import io.fedcat.stores.contract.FileStoreContract;
import io.fedcat.stores.contract.Fixture;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.aws.s3.S3FileIO;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The file store's contract on a server that speaks S3, and its files as Iceberg's own reader sees them. */
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class S3LongIT extends FileStoreContract {
    @TempDir
    private static Path dir;

    private static S3Server server;

    private final String prefix = UUID.randomUUID().toString();
    private final Fixture events = Fixture.of(SourceKind.FILES, location());
    private final FileStore files = anotherProcess().files(events.table(), events.source());

    @BeforeAll
    static void start() {
        server = new S3Server(dir);
        server.start();
    }

    @AfterAll
    static void stop() {
        server.close();
    }

    @Test
    void anAnswerCountsAsProgressOfTheThreadThatAsked() {
        long before = StoreAnswers.ofThisThread().count();

        files.kept();

        assertThat(StoreAnswers.ofThisThread().count()).isGreaterThan(before);
    }

    /** Threads of DuckDB, of the common pool and of an engine have no loader that knows Iceberg's classes. */
    @Test
    void theFirstUseMayBeOnAThreadThatDoesNotKnowIceberg() {
        Thread thread = Thread.currentThread();
        ClassLoader before = thread.getContextClassLoader();
        thread.setContextClassLoader(ClassLoader.getPlatformClassLoader());
        try {
            assertThat(anotherProcess().files(events.table(), events.source()).kept())
                    .isEmpty();
        } finally {
            thread.setContextClassLoader(before);
        }
    }

    @Override
    protected String location() {
        return server.location() + "/" + prefix + "/";
    }

    @Override
    protected StoreSettings settings() {
        return new StoreSettings(Map.of(server.location(), server.settings()));
    }

    /** No HTTP client can notice this loss, since the reply is well formed. */
    @Test
    void aReplyWithNoBodyIsNotAnEmptyListing() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        server.start();
        try (S3FileIO io = new S3FileIO()) {
            io.initialize(Map.of(
                    "s3.endpoint", "http://localhost:" + server.getAddress().getPort(),
                    "s3.path-style-access", "true",
                    "s3.access-key-id", "test",
                    "s3.secret-access-key", "test",
                    "client.region", "us-east-1"));

            assertThatThrownBy(() -> io.listPrefix("s3://lake/restores/").forEach(file -> {}))
                    .hasMessageContaining("whether it is complete");
        } finally {
            server.stop(0);
        }
    }

    @Test
    void icebergsOwnReaderReadsEveryValueAfterAFoldAndAfterCompaction() throws IOException {
        Fixture wide = EveryType.addTo(events);
        List<Row> rows = EveryType.rows();
        FileBounds handedOff = bounds(null, write(wide, rows.subList(0, 1)), write(wide, rows.subList(1, rows.size())));
        Fixture renamed = wide.change("id", "number", "long");

        Snapshot folded = files.fold(2, renamed.all(), handedOff);
        Snapshot compacted = files.compact(2, renamed.all(), folded, 1 << 20).orElseThrow();

        for (Snapshot snapshot : List.of(folded, compacted)) {
            assertThat(readWithIceberg(snapshot, renamed))
                    .containsExactlyInAnyOrderElementsOf(
                            rows.stream().map(Row::values).toList());
        }
    }

    @Test
    void aFlippedBitFailsTheReadsOfItsColumnOnly() throws IOException {
        DataFile file;
        try (Stream<DataFile> listed = files.list(bounds(null, write(events, rows(0, 1000))), events.all())) {
            file = listed.findFirst().orElseThrow();
        }
        Path object =
                server.bucket().resolve(file.path().substring(server.location().length() + 1));
        byte[] bytes = Files.readAllBytes(object);
        bytes[40] ^= 1;
        Files.write(object, bytes);

        assertThat(files.read(file, events.only("note")).toList()).hasSize(1000);
        assertThatExceptionOfType(MissingDataException.class).isThrownBy(() -> files.read(file, events.only("id")));
    }

    @Test
    void aWrongSecretFailsEveryKindOfCallAsAStoreException() {
        FileBounds bounds = bounds(null, write(events, rows(0, 3)));
        Map<String, String> wrong = new HashMap<>(server.settings());
        wrong.put("s3.secret-access-key", "wrong");

        try (Stores stores = new Stores(new StoreSettings(Map.of(server.location(), wrong)))) {
            FileStore denied = stores.files(events.table(), events.source());
            Stream.<Runnable>of(
                            () -> denied.write(2, events.all(), RowReader.of(rows(0, 1))),
                            () -> scan(denied, bounds, events.all()),
                            () -> denied.fold(2, events.all(), bounds),
                            () -> denied.collect(events.retaining(9, List.of())))
                    .forEach(call -> assertThatExceptionOfType(StoreException.class)
                            .isThrownBy(call::run)
                            .withMessageContaining("403"));
        }
    }

    @Test
    void aLocationWithAQueryOrAFragmentIsNotOpened() {
        for (String end : List.of("?region=eu-west-1", "#")) {
            Fixture mistyped = Fixture.of(SourceKind.FILES, location() + end);
            assertThatExceptionOfType(StoreException.class)
                    .isThrownBy(() -> anotherProcess().files(mistyped.table(), mistyped.source()))
                    .withMessageContaining("no '?' or '#'");
        }
    }

    /** Read as empty, such a listing would hide a restore's fence from the collector. */
    @Test
    void aListingThatEndsAfterItsHeadersIsAnError() throws IOException {
        HttpServer cutting = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        cutting.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, 500);
            exchange.getResponseBody().flush();
            throw new IOException("the connection ends here");
        });
        cutting.start();
        Map<String, String> settings = ownFileIo();
        settings.put("s3.endpoint", "http://127.0.0.1:" + cutting.getAddress().getPort());
        settings.put("s3.retry.num-retries", "0");
        try (Stores stores = new Stores(new StoreSettings(Map.of(server.location(), settings)))) {
            FileStore store = stores.files(events.table(), events.source());

            assertThatExceptionOfType(StoreException.class)
                    .isThrownBy(() -> store.collect(events.retaining(9, List.of())));
        } finally {
            cutting.stop(0);
        }
    }

    @Test
    void anotherSchemeTakesTheFileIoThatTheSettingsName() {
        Fixture elsewhere = Fixture.of(SourceKind.FILES, "memory://history");
        assertThatExceptionOfType(StoreException.class)
                .isThrownBy(() -> anotherProcess().files(elsewhere.table(), elsewhere.source()))
                .withMessageContaining("io-impl");

        Fixture named = Fixture.of(SourceKind.FILES, location().replace("s3:", "oss:"));
        Map<String, String> settings = ownFileIo();
        settings.put("io-impl", S3FileIO.class.getName());
        try (Stores stores = new Stores(new StoreSettings(Map.of("oss://", settings)))) {
            FileStore store = stores.files(named.table(), named.source());
            Manifest manifest =
                    store.write(1, named.all(), RowReader.of(rows(0, 3))).orElseThrow();
            assertThat(scan(store, bounds(null, manifest), named.all())).isEqualTo(rows(0, 3));
        }
    }

    private Manifest write(Fixture fixture, List<Row> rows) {
        return files.write(1, fixture.all(), RowReader.of(rows)).orElseThrow();
    }

    private List<List<Object>> readWithIceberg(Snapshot snapshot, Fixture table) throws IOException {
        List<List<Object>> rows = new ArrayList<>();
        try (FileIO io = CatalogUtil.loadFileIO(S3FileIO.class.getName(), ownFileIo(), null);
                CloseableIterable<Record> records = IcebergGenerics.read(new BaseTable(
                                new StaticTableOperations(location() + snapshot.metadata(), io), "history"))
                        .build()) {
            records.forEach(record -> rows.add(table.all().columns().stream()
                    .map(column -> record.getField(column.name()))
                    .map(value -> value instanceof OffsetDateTime time ? time.toInstant() : value)
                    .toList()));
        }
        return rows;
    }

    private static Map<String, String> ownFileIo() {
        return new HashMap<>(server.settings());
    }
}
