package io.fedcat.engines.duckdb;

import static io.fedcat.engines.duckdb.TestCatalog.row;
import static io.fedcat.engines.duckdb.TestTable.FILES;
import static io.fedcat.engines.duckdb.TestTable.LOG;
import static io.fedcat.engines.duckdb.TestTable.ROWS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.local.stores.S3Server;
import io.fedcat.model.table.Table;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.workers.correct.Correction;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Queries of files on S3, which DuckDB reads from local copies. */
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class RemoteFilesLongIT {
    @RegisterExtension
    static final TestCatalog CATALOG = new TestCatalog();

    @TempDir
    private static Path dir;

    private static S3Server server;
    private static Stores stores;

    @BeforeAll
    static void start() {
        server = new S3Server(dir.resolve("s3"));
        server.start();
        stores = new Stores(new StoreSettings(Map.of(server.location(), server.settings())));
    }

    @AfterAll
    static void stop() {
        stores.close();
        server.close();
    }

    @Test
    void aColumnIsFetchedOnceAndADamagedCopyAgain() throws IOException {
        TestTable table = create("t.once");
        table.put(FILES, 0, 1000, id -> Map.of("a", id, "b", 2 * id));
        String name = table.files().get(0).getFileName().toString();
        assertThat(query("SELECT sum(a)::int FROM t.once")).containsExactly(row(499_500));

        Path copy = find(Path.of(System.getProperty("java.io.tmpdir")), "fedcat-copies-", name);
        Files.write(copy, new byte[(int) Files.size(copy)]);
        assertThat(query("SELECT sum(a)::int FROM t.once")).containsExactly(row(499_500));

        Files.delete(find(server.bucket().resolve(".."), "lake", name));
        assertThat(query("SELECT sum(a)::int FROM t.once")).containsExactly(row(499_500));
        assertThatThrownBy(() -> query("SELECT sum(b) FROM t.once")).isInstanceOf(MissingDataException.class);
    }

    @Test
    void historyAndAPartlyValidCacheAreReadWithNoColumnOrWithAll() {
        TestTable table = create("t.mixed");
        table.put(FILES, 0, 100, id -> Map.of("a", 1));
        table.put(LOG, 100, 200, id -> Map.of("a", 1));
        table.put(ROWS, 200, 300, id -> Map.of("a", 1));
        Table cut = table.cut().table();
        stores.cache(cut).render(cut);
        table.correct(Correction.update(Map.of("id", 250), Map.of("a", 5)));

        assertThat(query("SELECT count(*) FROM t.mixed")).containsExactly(row(300L));
        assertThat(query("SELECT sum(a)::int FROM t.mixed")).containsExactly(row(304));
        assertThat(query("FROM t.mixed")).hasSize(300).contains(row(250L, 5L, null));
    }

    @Test
    void theNewFilesOfATableThatIsBeingQueriedAreFetchedAhead() throws IOException {
        TestTable table = create("t.ahead");
        table.put(FILES, 0, 10, id -> Map.of("a", 1));
        Prefetcher prefetcher = new Prefetcher(stores);
        AtomicInteger cuts = new AtomicInteger();
        CutSource counted = names -> {
            cuts.incrementAndGet();
            return CATALOG.newest().take(names);
        };
        for (int times = 0; times < 2; times++) {
            try (QueryResult result = new SqlEngine(stores).query("SELECT sum(a) FROM t.ahead", CATALOG.newest())) {
                prefetcher.note(result, counted);
            }
        }
        await().atMost(Duration.ofMinutes(1)).until(() -> cuts.get() > 1);

        table.put(FILES, 10, 20, id -> Map.of("a", 1));
        String name = table.files().get(1).getFileName().toString();
        await().atMost(Duration.ofMinutes(1))
                .ignoreExceptions()
                .until(() ->
                        Files.size(find(Path.of(System.getProperty("java.io.tmpdir")), "fedcat-copies-", name)) > 0);

        Files.delete(find(server.bucket().resolve(".."), "lake", name));
        assertThat(query("SELECT sum(a)::int FROM t.ahead")).containsExactly(row(20));
    }

    @Test
    void aTableThatIsLargerThanTheRoomKeepsTheCopiesThatItHas() throws IOException {
        TestTable table = create("t.large");
        for (int from = 0; from < 30; from += 10) {
            table.put(FILES, from, from + 10, id -> Map.of("a", 1));
        }
        List<Path> later = new ArrayList<>();
        for (Path file : table.files().subList(1, 3)) {
            later.add(find(
                    server.bucket().resolve(".."), "lake", file.getFileName().toString()));
        }
        LocalCopyCache.ofThisProcess().limitTo(Files.size(later.get(0)) + Files.size(later.get(1)));
        try {
            assertThat(query("SELECT sum(a)::int FROM t.large WHERE id >= 10")).containsExactly(row(20));
            Files.delete(later.get(0));
            Files.delete(later.get(1));

            assertThat(query("SELECT sum(a)::int FROM t.large")).containsExactly(row(30));
        } finally {
            LocalCopyCache.ofThisProcess().limitTo(LocalCopyCache.roomIn(dir));
        }
    }

    @Test
    void aLimitThatIsNotFilledStartsOverOnCopiesAndGivesEachRowOnce() throws IOException {
        TestTable table = create("t.rare");
        table.put(FILES, 0, 40_000, id -> Map.of("a", id % 10_000));
        String lookup = "SELECT id FROM t.rare WHERE a = 7 LIMIT 9";
        assertThat(query(lookup)).containsExactlyInAnyOrder(row(7L), row(10_007L), row(20_007L), row(30_007L));

        Files.delete(find(
                server.bucket().resolve(".."),
                "lake",
                table.files().get(0).getFileName().toString()));

        assertThat(query(lookup)).hasSize(4);
    }

    /** Its columns lie far apart, so each takes a request of its own. */
    @Test
    void aLargeFileIsFetchedInPartsAndADamagedPartIsRefused() throws IOException {
        TestTable table = create("t.parts");
        long[] noise = new Random(1).longs(250_000).toArray();
        table.put(FILES, 0, noise.length, id -> Map.of("a", noise[(int) id], "b", noise[(int) id] >> 1));
        Path object = find(
                server.bucket().resolve(".."),
                "lake",
                table.files().get(0).getFileName().toString());
        byte[] bytes = Files.readAllBytes(object);
        byte[] value = ByteBuffer.allocate(Long.BYTES)
                .putLong(Long.reverseBytes(noise[7] >> 1))
                .array();
        bytes[new String(bytes, ISO_8859_1).indexOf(new String(value, ISO_8859_1))] ^= 1;
        Files.write(object, bytes);

        assertThat(query("SELECT bit_xor(a) FROM t.parts"))
                .containsExactly(row(LongStream.of(noise).reduce(0, (some, more) -> some ^ more)));
        assertThatThrownBy(() -> query("SELECT max(b) FROM t.parts")).hasMessageContaining("damaged");
    }

    private static TestTable create(String name) {
        return new TestTable(
                CATALOG.client(), stores, dir, server.location() + "/" + name, name, new String[] {"a long", "b long"});
    }

    private static List<List<@Nullable Object>> query(String sql) {
        return new SqlEngine(stores, SqlOptions.forThreads(2), new Sandbox(16))
                .query(sql, CATALOG.newest())
                .toList();
    }

    /** The file whose name ends as this one does, below a directory of {@code parent} that has the prefix. */
    private static Path find(Path parent, String prefix, String name) throws IOException {
        List<Path> found = new ArrayList<>();
        try (DirectoryStream<Path> directories = Files.newDirectoryStream(parent, prefix + "*")) {
            for (Path directory : directories) {
                try (Stream<Path> files = Files.walk(directory)) {
                    files.filter(file -> file.toString().endsWith(name.substring(name.length() - 40)))
                            .forEach(found::add);
                }
            }
        }
        return found.get(0);
    }
}
