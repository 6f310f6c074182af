package io.fedcat.stores.jdbc.sqlite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.error.MissingDataException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LaneDatabaseTest {
    @TempDir
    Path directory;

    @Test
    void aWriterThatStallsInItsTransactionIsLeftBehindAndThenRunsAgain() {
        try (LaneDatabase stalled = open();
                LaneDatabase replacement = open();
                LaneDatabase reader = open()) {
            stalled.write(connection -> add(connection, "committed"));
            assertThat(words(reader)).isEqualTo("committed");

            AtomicBoolean firstRun = new AtomicBoolean(true);
            stalled.write(connection -> {
                add(connection, "stalled");
                if (firstRun.getAndSet(false)) {
                    replacement.write(other -> add(other, "replacement"));
                    replacement.shrink();
                    assertThat(words(reader)).isEqualTo("committed,replacement");
                }
            });

            assertThat(words(reader)).isEqualTo("committed,replacement,stalled");
            assertThat(directory).isDirectoryNotContaining("glob:**/1.*");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aLaneThatAnotherCollectorDropsMeanwhileIsNoFailure(int duringTest) {
        Path lane = directory.resolve("lane-0");
        try (LaneDatabase slow = new LaneDatabase(lane, connection -> {});
                LaneDatabase quick = new LaneDatabase(lane, connection -> {})) {
            slow.write(connection -> {});
            AtomicInteger tests = new AtomicInteger();

            long freed =
                    slow.drop(connection -> tests.incrementAndGet() != duringTest || quick.drop(other -> true) > 0);

            assertThat(freed).isZero();
            assertThat(lane).doesNotExist();
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void anIdleReaderLetsGoOfALaneThatWasDropped() throws IOException {
        Path real = directory.toRealPath();
        try (LaneDatabase collector = open();
                LaneDatabase reader = open()) {
            collector.write(connection -> add(connection, "committed"));
            assertThat(words(reader)).isEqualTo("committed");
            assertThat(hasAFileOpenIn(real)).isTrue();

            collector.drop(connection -> true);

            await().atMost(Duration.ofMinutes(1)).until(() -> !hasAFileOpenIn(real));
        }
    }

    private static boolean hasAFileOpenIn(Path real) {
        return Stream.of(new File("/proc/self/fd").listFiles()).anyMatch(descriptor -> {
            try {
                return Files.readSymbolicLink(descriptor.toPath()).startsWith(real);
            } catch (IOException closedMeanwhile) {
                return false;
            }
        });
    }

    @Test
    void aProcessThatLocksOutEvenReadersIsLeftBehind() throws SQLException {
        try (LaneDatabase writer = open()) {
            writer.write(connection -> add(connection, "committed"));
        }
        try (Connection stalled = DriverManager.getConnection("jdbc:sqlite:" + directory.resolve("1.db"));
                LaneDatabase reader = open()) {
            run(stalled, "PRAGMA locking_mode = EXCLUSIVE");
            run(stalled, "BEGIN EXCLUSIVE");
            add(stalled, "uncommitted");

            assertThat(words(reader)).isEqualTo("committed");
        }
    }

    @Test
    void theNextWriterFinishesAReplacementThatWasCutShort() throws IOException {
        try (LaneDatabase lane = open()) {
            lane.write(connection -> add(connection, "before"));
            new Generations(directory).seal(1);
            assertThat(words(lane)).isEqualTo("before");

            lane.write(connection -> add(connection, "after"));
            assertThat(words(lane)).isEqualTo("before,after");
            assertThat(new Generations(directory).newest()).isEqualTo(new Generations.Newest(2, false));
        }
    }

    @Test
    void noConfirmedWriteIsLostHoweverOftenBusyWritersAreReplaced() throws Exception {
        Queue<String> confirmed = new ConcurrentLinkedQueue<>();
        Generations generations = new Generations(directory);
        Callable<Void> writer = () -> {
            try (LaneDatabase lane = open()) {
                for (int i = 1; i <= 60; i++) {
                    String word = UUID.randomUUID().toString();
                    lane.write(connection -> add(connection, word));
                    confirmed.add(word);
                    if (i % 6 == 0) {
                        lane.shrink();
                        generations.seal(generations.newest().number());
                    }
                }
                return null;
            }
        };
        ExecutorService threads = Executors.newCachedThreadPool();
        try (LaneDatabase reader = open()) {
            for (Future<Void> finished : threads.invokeAll(Collections.nCopies(4, writer))) {
                finished.get();
            }
            assertThat(words(reader).split(",", -1)).containsAll(confirmed);
        } finally {
            threads.shutdown();
        }
    }

    @Test
    void aCopyThatRacesWritesAndCheckpointsHasWholeTransactions(@TempDir Path copy) throws IOException {
        try (LaneDatabase lane = open();
                LaneDatabase copied = new LaneDatabase(copy, connection -> {})) {
            // Counters at both ends of a file that takes a while to copy. A table of one page would be at the front.
            lane.write(connection -> run(connection, "CREATE TABLE padding AS SELECT zeroblob(30000000)"));
            lane.write(connection -> run(connection, "CREATE TABLE last AS SELECT 0 AS word, zeroblob(3000)"));
            lane.write(connection -> run(connection, "INSERT INTO last SELECT * FROM last"));
            lane.write(connection -> run(connection, "INSERT INTO words VALUES (0)"));
            lane.shrink();
            CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
                for (int round = 0; round < 200; round++) {
                    lane.write(connection -> {
                        run(connection, "UPDATE words SET word = word + 1");
                        run(connection, "UPDATE last SET word = word + 1");
                    });
                    lane.shrink();
                }
            });
            for (int generation = 1; !writer.isDone(); generation++) {
                SqliteFile.copy(directory.resolve("1.db"), copy.resolve(generation + ".db"));
                assertThat(words(copied, "word - (SELECT word FROM last)")).isEqualTo("0");
                copied.shrink();
            }
            writer.join();
        }
    }

    @Test
    void deletedRowsGiveTheirSpaceBackAlsoInACopy() throws IOException {
        try (LaneDatabase lane = open()) {
            lane.write(connection -> run(connection, "INSERT INTO words VALUES (randomblob(10000000))"));
            new Generations(directory).seal(1);
            lane.write(connection -> run(connection, "DELETE FROM words"));
            lane.shrink();

            assertThat(lane.bytes()).isLessThan(100_000);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"1.db.*", "1.db-.*"})
    void aProcessGoesOnInTheFilesThatWerePutInPlace(String replaced, @TempDir Path newer) throws IOException {
        try (LaneDatabase running = open()) {
            running.write(connection -> add(connection, "old"));
            makeNewerCopy(newer);

            putInPlace(newer, replaced);

            assertThat(words(running)).isEqualTo("old,newer");
            running.write(connection -> add(connection, "after"));
        }
        try (LaneDatabase restarted = open()) {
            assertThat(words(restarted)).isEqualTo("old,newer,after");
        }
    }

    @Test
    void aWriteRunsAgainIfItsFilesWereReplacedMeanwhile(@TempDir Path newer) throws IOException {
        try (LaneDatabase running = open()) {
            running.write(connection -> add(connection, "old"));
            makeNewerCopy(newer);

            running.write(connection -> {
                add(connection, "during");
                putInPlace(newer, ".*");
            });
        }
        try (LaneDatabase restarted = open()) {
            assertThat(words(restarted)).isEqualTo("old,newer,during");
        }
    }

    @Test
    void aLaneThatWasOpenedWhileItsLogWasBeingCopiedIsReadAnewAfterAFailure(@TempDir Path good) throws IOException {
        try (LaneDatabase original = open(good)) {
            original.write(connection -> add(connection, "old"));
            original.write(connection -> add(connection, "newer"));
        }
        byte[] log = Files.readAllBytes(good.resolve("1.db-wal"));
        Files.copy(good.resolve("1.db"), directory.resolve("1.db"));
        Files.write(directory.resolve("1.db-wal"), Arrays.copyOf(log, log.length - 1));

        try (LaneDatabase running = open()) {
            assertThat(words(running)).isEqualTo("old");
            Files.write(directory.resolve("1.db-wal"), log);
            assertThatThrownBy(() -> running.read(connection -> {
                        throw new MissingDataException("lost writes");
                    }))
                    .hasMessage("lost writes");

            assertThat(words(running)).isEqualTo("old,newer");
        }
    }

    /** It differs in its write-ahead log alone. */
    private void makeNewerCopy(Path newer) throws IOException {
        SqliteFile.copy(directory.resolve("1.db"), newer.resolve("1.db"));
        try (LaneDatabase copy = new LaneDatabase(newer, connection -> {})) {
            copy.write(connection -> add(connection, "newer"));
        }
    }

    private void putInPlace(Path copy, String names) {
        try {
            for (Path file : Disk.list(copy)) {
                if (file.getFileName().toString().matches(names)) {
                    Files.move(file, directory.resolve(file.getFileName()), StandardCopyOption.ATOMIC_MOVE);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A link that comes just after the walk has the same effect as this copy. */
    @Test
    void anotherSourcesDatabaseIsNeitherReadNorWrittenNorCopied() throws IOException {
        Path theirs = directory.resolve("theirs/lane-0");
        try (LaneDatabase lane = open(theirs)) {
            lane.write(connection -> add(connection, "secret"));
        }
        Path own = Files.createDirectories(directory.resolve("own/lane-0"));
        for (Path file : Disk.list(theirs)) {
            Files.copy(file, own.resolve(file.getFileName()));
        }

        try (LaneDatabase lane = open(own)) {
            assertThatThrownBy(() -> words(lane)).hasMessageContaining("another source's");
            assertThatThrownBy(() -> lane.write(connection -> add(connection, "forged")))
                    .hasMessageContaining("another source's");
            new Generations(own).seal(1);
            assertThatThrownBy(() -> lane.write(connection -> add(connection, "forged")))
                    .hasMessageContaining("another source's");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"1000000000.own.db", "1000000000.own.db-wal", "1000000000.own.db-shm"})
    void aLinkInPlaceOfAFileIsRefused(String name) throws IOException {
        Disk.followNoLinksBelow(directory);
        Path own = directory.resolve("own/lane-0");
        try (LaneDatabase lane = open(own)) {
            lane.write(connection -> add(connection, "word"));
        }
        Files.createSymbolicLink(own.resolve(name), Files.move(own.resolve(name), directory.resolve("elsewhere")));

        try (LaneDatabase lane = open(own)) {
            assertThatThrownBy(() -> words(lane)).hasMessageContaining("found a link");
        }
    }

    /** A link that is swapped in at the right moment has a pool install, write or delete its own lane's names in another's lane. */
    @Test
    void whatATenantsLaneDoesInAnothersDirectoryIsHarmless() throws IOException {
        Disk.followNoLinksBelow(directory);
        Path theirs = directory.resolve("theirs/lane-0");
        Path own = directory.resolve("own/lane-0");
        try (LaneDatabase victim = open(theirs);
                LaneDatabase tenant = open(own)) {
            victim.write(connection -> add(connection, "kept"));
            tenant.write(connection -> add(connection, "forged"));
            List<Path> before = Disk.list(theirs);
            for (Path file : Disk.list(own)) {
                if (file.toString().contains(".db")) {
                    assertThat(theirs.resolve(file.getFileName())).doesNotExist();
                }
            }

            for (String planted : List.of("7.db", "1000000007.db", "1000000007.own.db")) {
                Files.createFile(theirs.resolve(planted));
            }
            Files.createDirectory(theirs.resolve("1000000007.theirs.db"));
            victim.write(connection -> add(connection, "later"));
            victim.shrink();

            assertThat(words(victim)).isEqualTo("kept,later");
            assertThat(Disk.list(theirs)).contains(before.get(0));
        }
    }

    /**
     * SQLite deletes the log beside an empty database, and a link that is swapped in between the two looks makes that another lane's
     * log. So the log in this lane stands for the other's.
     */
    @Test
    void sqliteIsNeverGivenAPlainNameWhereTenantsMayWrite() throws IOException {
        Disk.followNoLinksBelow(directory);
        Path own = Files.createDirectories(directory.resolve("own/lane-0"));
        Files.createFile(own.resolve("1.db"));
        Path log = Files.writeString(own.resolve("1.db-wal"), "saved rows");

        try (LaneDatabase lane = open(own)) {
            assertThatThrownBy(() -> words(lane)).hasMessageContaining("could not use");
            assertThat(log).hasContent("saved rows");
            lane.shrink();
            assertThatThrownBy(() -> lane.write(connection -> add(connection, "word")))
                    .hasMessageContaining("could not use");
            assertThat(log).hasContent("saved rows");
        }
    }

    @Test
    void aReaderWithAListLeavesAPlainLaneAsItIsAndSeesEachWrite() throws IOException {
        Path tenants = Files.createDirectories(directory.resolve("tenants"));
        Disk.followNoLinksBelow(tenants);
        Path unlisted =
                Files.createSymbolicLink(directory.resolve("alias"), tenants).resolve("own/lane-0");
        try (LaneDatabase writer = open(unlisted);
                LaneDatabase reader = open(tenants.resolve("own/lane-0"))) {
            writer.write(connection -> add(connection, "first"));
            List<Path> before = Disk.list(unlisted);
            assertThat(words(reader)).isEqualTo("first");
            assertThat(words(reader)).isEqualTo("first");
            assertThat(Disk.list(unlisted)).isEqualTo(before);

            writer.write(connection -> add(connection, "second"));
            assertThat(words(reader)).isEqualTo("first,second");
            writer.write(connection -> add(connection, "third"));
            assertThat(words(reader)).isEqualTo("first,second,third");
            assertThat(unlisted.resolve("1000000000.own.db")).exists();
        }
    }

    /** One process has a list of locations and another has none, so they would give the next generation different names. */
    @Test
    void noWriteIsLostWhileAPlainLaneBecomesNamed() throws IOException {
        Path tenants = Files.createDirectories(directory.resolve("tenants"));
        Disk.followNoLinksBelow(tenants);
        Path listed = tenants.resolve("own/lane-0");
        Path unlisted =
                Files.createSymbolicLink(directory.resolve("alias"), tenants).resolve("own/lane-0");
        AtomicBoolean firstRun = new AtomicBoolean(true);
        try (LaneDatabase plain = open(unlisted);
                LaneDatabase creator = new LaneDatabase(listed, connection -> {
                    run(connection, "CREATE TABLE words (word)");
                    if (firstRun.getAndSet(false)) {
                        plain.write(other -> add(other, "plain"));
                    }
                })) {
            creator.write(connection -> add(connection, "listed"));
            assertThat(words(plain)).isEqualTo("plain,listed");
        }

        Path old = directory.resolve("alias/old/lane-0");
        try (LaneDatabase plain = open(old);
                LaneDatabase pool = open(tenants.resolve("old/lane-0"))) {
            plain.write(connection -> add(connection, "before"));
            pool.write(connection -> add(connection, "pool"));
            assertThat(old.resolve("1000000000.old.db")).exists();
            pool.write(connection -> add(connection, "named"));
            plain.write(connection -> add(connection, "after"));
            pool.shrink();

            assertThat(words(pool)).isEqualTo("before,pool,named,after");
            assertThat(old).isDirectoryNotContaining("glob:**/{1.*,*.sealed}");
            assertThat(pool.drop(connection -> true)).isPositive();
        }
    }

    @Test
    void theOperatorsOwnLinkAboveTheTenantsIsFollowed() throws IOException {
        Path lake =
                Files.createSymbolicLink(directory.resolve("lake"), Files.createDirectory(directory.resolve("disk")));
        Disk.followNoLinksBelow(lake);
        try (LaneDatabase lane = open(lake.resolve("own/lane-0"))) {
            lane.write(connection -> add(connection, "word"));
            assertThat(words(lane)).isEqualTo("word");
        }
    }

    private LaneDatabase open() {
        return open(directory);
    }

    private static LaneDatabase open(Path directory) {
        return new LaneDatabase(directory, connection -> run(connection, "CREATE TABLE words (word)"));
    }

    private static void add(Connection connection, String word) throws SQLException {
        run(connection, "INSERT INTO words VALUES ('" + word + "')");
    }

    private static String words(LaneDatabase lane) {
        return words(lane, "group_concat(word)");
    }

    private static String words(LaneDatabase lane, String expression) {
        return lane.read(connection -> {
            try (Statement sql = connection.createStatement();
                    ResultSet result = sql.executeQuery("SELECT " + expression + " FROM words")) {
                return result.getString(1);
            }
        });
    }

    private static void run(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
