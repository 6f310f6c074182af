package io.fedcat.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.model.change.SetProgress;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.ingest.ResumableIngest;
import io.fedcat.workers.load.Load;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A repeat of a load or an ingest neither doubles nor skips a row. Where it cannot know, it is refused. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RepeatedInputsIT extends LoadedTables {
    private static final String COUNTS = "SELECT count(*), count(DISTINCT id) FROM @";

    /** Four row groups, each of which {@link #loadUntil} makes a commit. */
    private static final int ROWS = 7000;

    @Test
    void aLargeFileThatHasChangedAtItsEndIsANewOne() throws IOException, SQLException {
        create("id long; n int", "").text();
        loadUntil(large("a.parquet", 0, 1, "snappy"), null, -1);
        sql("DELETE FROM @");
        loadUntil(large("a.parquet", 0, 2, "snappy"), null, -1);
        assertThat(sql(COUNTS)).containsExactly("7000,7000");
    }

    @Test
    void afterGeneratedKillsAndMendsEachRowIsThereOnce() throws IOException, SQLException {
        create("id long; n int", "").text();
        Random random = new Random(1);
        for (int round = 0; round < 12; round++) {
            int first = round * ROWS;
            Path in = Files.createDirectory(home.resolve("in" + round));
            String again = round % 2 == 0 ? null : "january";
            Path file = large(in + "/a.parquet", first, 1, "snappy");
            loadUntil(in, again, 2 + random.nextInt(2));
            loadUntil(in, again, 1 + random.nextInt(3));

            boolean changesBeginning = round % 3 != 0;
            Files.delete(file);
            large(
                    in + (random.nextBoolean() ? "/a.parquet" : "/b.parquet"),
                    first,
                    2,
                    changesBeginning ? "zstd" : "snappy");
            if (changesBeginning) {
                assertThatThrownBy(() -> loadUntil(in, again, -1)).hasMessageContaining("to begin as it did");
                sql("DELETE FROM @ WHERE id >= " + first);
            }
            loadUntil(in, changesBeginning ? "mended" : again, -1);
            loadUntil(in, null, -1);
            assertThat(sql(COUNTS)).containsExactly("%s,%<s".formatted(first + ROWS));
        }
    }

    @Test
    void equalFilesOfOneLoadAllCountThoughItIsKilledBetweenThem() throws IOException, SQLException {
        create("id long; n int", "").text();
        Path in = Files.createDirectory(home.resolve("in"));
        Files.copy(large("in/a.parquet", 0, 1, "snappy"), in.resolve("b.parquet"));
        loadUntil(in, null, 8);
        loadUntil(in, null, -1);
        loadUntil(in, null, -1);
        assertThat(sql(COUNTS)).containsExactly("14000,7000");
    }

    @Test
    void aLaterCopyBesideALoadedFileIsRefusedUntilItsMeaningIsGiven() throws IOException {
        create("id long", "").text();
        load(write("in/a.csv", "id\n1\n"), write("in/empty.csv", "id\n")).text();
        write("in/empty too.csv", "id\n");
        load(home.resolve("in")).text();
        write("in/b.csv", "id\n1\n");
        load(home.resolve("in")).assertFailed(ExitCode.REFUSED, "--copies skip");
        assertThat(load(home.resolve("in"), "--copies=skip").text()).startsWith("Loaded 0 rows");
        load(home.resolve("in"), "--copies=load").text();
        load(home.resolve("in")).text();
        assertThat(sql(COUNTS)).containsExactly("2,1");
    }

    @Test
    void anEqualFileThatIsNamedAloneIsRefusedUntilItsMeaningIsGiven() throws IOException {
        create("id long", "").text();
        Path monday = write("monday/cranes.csv", "id\n4\n");
        Path tuesday = write("tuesday/cranes.csv", "id\n4\n");
        Files.setLastModifiedTime(tuesday, Files.getLastModifiedTime(monday));
        load(monday).text();
        load(tuesday).assertFailed(ExitCode.REFUSED, "--copies load");
        assertThat(load(tuesday, "--copies=skip").text()).startsWith("Loaded 0 rows");
        assertThat(load(tuesday, "--copies=load").text()).startsWith("Loaded 1 row");
        load(tuesday, "--copies=load").text();

        // A job's retry fetches one again, and the other is put away.
        Files.move(write("fetched", "id\n4\n"), monday, StandardCopyOption.REPLACE_EXISTING);
        load(monday).text();
        load(Files.move(tuesday, home.resolve("done.csv"))).text();
        assertThat(sql(COUNTS)).containsExactly("2,1");
    }

    @Test
    void anArchivesFileIsKnownAfterARenameButNotTakenForTheNext() throws IOException {
        create("id long", "").text();
        FileTime packed = FileTime.fromMillis(1_700_000_000_000L);
        Path monday = Files.setLastModifiedTime(write("monday.csv", "id\n4\n"), packed);
        assumeTrue(!packed.equals(Files.getAttribute(monday, "creationTime")), "no time of creation is kept here");
        load(monday).text();

        Path done = Files.move(monday, home.resolve("done.csv"));
        assertThat(load(done, "--copies=load").text()).startsWith("Loaded 0 rows");

        Files.delete(done);
        load(Files.setLastModifiedTime(write("tuesday.csv", "id\n4\n"), packed))
                .assertFailed(ExitCode.REFUSED, "--copies");
    }

    @Test
    void aSkippedCopyLeavesTheOriginalKnown() throws IOException {
        create("id long", "").text();
        Path original = write("in/monday.csv", "id\n4\n");
        load(original).text();
        load(write("resent/monday.csv", "id\n4\n"), write("resent/tuesday.csv", "id\n5\n"), "--copies=skip")
                .text();

        load(original, "--copies=load").text();
        assertThat(sql(COUNTS)).containsExactly("2,2");
    }

    @Test
    void aKilledLoadOfAnEqualFileGoesOnWithItsOwnRows() throws IOException, SQLException {
        create("id long; n int", "").text();
        Path first = large("a.parquet", 0, 1, "snappy");
        Path second = Files.copy(first, home.resolve("b.parquet"));
        loadUntil(first, null, -1);
        loadUntil(second, "twice", 2);
        loadUntil(second, null, -1);
        loadUntil(first, null, -1);
        assertThat(sql(COUNTS)).containsExactly("14000,7000");
    }

    @Test
    void aFileIsRememberedHoweverManyFollowIt() throws IOException {
        create("id long; day int", "").text();
        Path first = write("first.csv", "id\n-1\n");
        load(first).text();
        for (int id = 0; id < 20_000; id++) {
            write("in/day=1/%s.csv".formatted(id), "id\n" + id + "\n");
        }
        load(home.resolve("in")).text();
        assertThat(load(first, write("last.csv", "id\n-2\n")).text()).startsWith("Loaded 1 row");
        load(Files.copy(first, home.resolve("equal.csv"))).assertFailed(ExitCode.REFUSED, "--copies");
        assertThat(sql(COUNTS)).containsExactly("20002,20002");

        assertThat(load(first, "--again=twice").text()).startsWith("Loaded 1 row");
        assertThat(load(first, "--again=twice").text()).startsWith("Loaded 0 rows");
    }

    @Test
    void aFullHistoryForgetsFilesOnlyOnRequest() throws IOException {
        run("table create -f", write("table.yaml", """
                table: %s
                columns: [{name: id, type: long}]
                sources: [{name: files, kind: files, location: files}]
                """.formatted(table)), "--store-dir", home)
                .text();
        for (int page = 1; page <= 20; page++) {
            setNote("fedcat-load:" + page, "{\"whole\":[\"AAAAAAAAAAAA\"]}");
        }
        setNote("fedcat-load", "{\"loaded\":[],\"unfinished\":{},\"next_page\":21}");
        Path file = write("a.csv", "id\n1\n");
        assertThat(load(file).err()).contains("--forget fedcat-load:1 ");
        run("ingest --forget fedcat-load:1", table, write("none.jsonl", "")).text();
        assertThat(load(file).text()).startsWith("Loaded 1 row");
    }

    @Test
    void aFileFromAnotherPathIsSearchedForEveryBatchOfAFailedIngest() throws IOException {
        create("id long", "").text();
        BiFunction<Integer, Integer, String> ids = (from, to) ->
                IntStream.range(from, to).mapToObj(id -> id + "\n").collect(joining());
        assertThat(run("ingest", table, write("a.csv", "id\n" + ids.apply(0, 100_000) + "x\n"))
                        .err())
                .contains("in row 100001");
        String rest = "id\n" + ids.apply(100_000, 160_000);
        assertThat(run("ingest", table, write("b.csv", rest + ids.apply(70_000, 71_000)))
                        .err())
                .contains("a.csv wrote up to row 100000", "its rows 50001 to 61000");
        assertThat(sql(COUNTS)).containsExactly("100000,100000");
        run("ingest", table, write("b.csv", rest)).text();
        assertThat(sql(COUNTS)).containsExactly("160000,160000");
    }

    @Test
    void aFileIsKnownByTheValuesThatItsDirectoriesGive() throws IOException {
        create("id long; port string; month int", "").text();
        Path in = home.resolve("in");
        load(write("in/port=Busan/a.csv", "id\n1\n")).text();
        write("in/port=Busan/month=1/a.csv", "id\n1\n");
        assertThat(load(in).text()).startsWith("Loaded 1 row");

        run("schema rename-column", table, "port", "harbour").text();
        Files.move(in.resolve("port=Busan/month=1"), in.resolve("port=Busan/month=01"));
        Files.move(in.resolve("port=Busan"), in.resolve("harbour=Busan"));
        load(in).text();
        load(Files.createSymbolicLink(home.resolve("latest"), in.resolve("harbour=Busan")))
                .text();
        assertThat(sql("FROM @ ORDER BY month")).containsExactly("1,Busan,1", "1,Busan,");
    }

    @Test
    void aFileTakesOnePlaceInTheHistoryHoweverOftenItIsLoaded() throws IOException {
        create("id long; day int", "").text();
        for (int id = 0; id < 20_000; id++) {
            write("in/day=1/%s.csv".formatted(id), "id\n" + id + "\n");
        }
        for (String name : List.of("first", "second", "third")) {
            sql("DELETE FROM @");
            load(home.resolve("in"), "--again", name).text();
        }
        load(home.resolve("in")).text();
        assertThat(sql(COUNTS)).containsExactly("20000,20000");
    }

    @Test
    void anIngestCannotForgetTheLoads() throws IOException {
        create("id long", "").text();
        Path file = write("a.csv", "id\n1\n");
        load(file).text();
        run("ingest --forget fedcat-load", table, write("none.jsonl", "")).assertFailed(ExitCode.USAGE, "--again");
        assertThat(load(file).text()).startsWith("Loaded 0 rows");
    }

    @Test
    void theNotesOfTheReleaseOfLevel13StillCount() throws IOException, SQLException {
        create("id long; port string", "").text();
        Path loaded = write("in/port=Busan/a.csv", "id\n1\n");
        Path ingested = write(
                "b.csv",
                IntStream.range(0, 50_000)
                        .mapToObj(id -> id + ", Busan\n")
                        .collect(joining("", "id, port\n", "x, y\n")));
        String digests = """
                {"rows":50000,"by_name":"c5079efcedfc6243009c6020d119dd8b12a7ac463662906c945831acb2e723dc",
                "by_id":"912c2500af1949f08331d6c23278204643f439df33f5d6e261c754d8510c80ae"}""";
        setNote("fedcat-load", "{\"loaded\":[\"VvP0gVxIhD5tFN26\"],\"unfinished\":{}}");
        setNote("ingest-c5079efcedfc6243009c6020d119dd8b", """
                {"beginning":{"id":"ingest-c5079efcedfc6243009c6020d119dd8b","restored_at":0,"digests":%1$s,
                "samples":{"columns":[1,2],"rows":[[1106253555,-1965387171],[-977028622,-1965387171],[-663172961,-1965387171],
                [-2095307938,-1965387171],[-1294666043,-1965387171],[-476052676,-1965387171],[238914700,-1965387171],[-819062627,-1965387171]]}},
                "target":{"source":"log","schema_id":%2$s,"token":0},"done":%1$s}""".formatted(
                digests,
                client.cut(TableName.parse(table)).join().table().schema().id()));

        assertThat(load(loaded, write("in/b.csv", "id\n2\n")).text()).startsWith("Loaded 1 row");
        assertThat(load(home.resolve("in")).text()).startsWith("Loaded 0 rows");
        load(loaded, write("copy/port=Busan/a.csv", "id\n1\n"), "--again=redo")
                .assertFailed(ExitCode.REFUSED, "--copies");
        assertThat(run("ingest", table, ingested).err()).contains("--skip 50000");
        // That release kept the quotes too.
        setNote("ingest-quoted", """
                {"beginning":{"id":"ingest-quoted","restored_at":0,"digests":%1$s,"samples":{"columns":[1,2],"rows":[[1106253555,%3$s]]}},
                "target":{"source":"log","schema_id":%2$s,"token":0},"done":%1$s}""".formatted(
                digests,
                client.cut(TableName.parse(table)).join().table().schema().id(),
                hashOf(" \"Busan\"")));
        assertThat(run(
                                "ingest --forget ingest-c5079efcedfc6243009c6020d119dd8b",
                                table,
                                write("c.csv", "id, port\n0, \"Busan\"\n"))
                        .err())
                .contains("--forget ingest-quoted");
        assertThat(sql(COUNTS)).containsExactly("1,1");
    }

    @Test
    void anIngestOfADirectoryWhoseMendedFileSortsFirstIsRefused() throws IOException, SQLException {
        create("id long; n int", "").text();
        Path in = Files.createDirectory(home.resolve("in"));
        export("in/b.parquet", "SELECT range AS id FROM range(50000)", "FORMAT parquet");
        Path bad = export("in/c.parquet", "SELECT range AS id, 1e10 AS n FROM range(50000, 100000)", "FORMAT parquet");
        assertThat(run("ingest", table, in).err()).contains("in row 50001");
        Files.delete(bad);
        export("in/a.parquet", "SELECT range AS id FROM range(50000, 100000)", "FORMAT parquet");

        assertThat(run("ingest", table, in).err()).contains("up to row 50000", "--forget");

        // A job's next rows may come from the same place.
        Files.delete(in.resolve("b.parquet"));
        export("in/a.parquet", "SELECT -1 AS id", "FORMAT parquet");
        run("ingest", table, in).text();
        assertThat(sql(COUNTS)).containsExactly("50001,50001");
    }

    @Test
    void aSmallFileOfADirectoryWhoseIngestFailedIsRefused() throws IOException {
        create("id long", "").text();
        write("in/a.csv", "id\n-1\n");
        Path small = write("in/b.csv", "id\n-2\n");
        write("in/c.csv", IntStream.range(0, 50_000).mapToObj(id -> id + "\n").collect(joining("", "id\n", "x\n")));
        assertThat(run("ingest", table, home.resolve("in")).err()).contains("in row 50003");
        assertThat(run("ingest", table, small).err()).contains("up to row 50000", "--id");
        run("ingest", table, write("elsewhere.csv", "id\n-3\n")).text();
        assertThat(sql(COUNTS)).containsExactly("50001,50001");
    }

    @Test
    void noUnnamedInputIsTakenOnceARowOfAFailedIngestHasLostItsValues() throws IOException {
        create("id long; port string", "").text();
        Path all = write(
                "all.csv", IntStream.range(0, 50_000).mapToObj(id -> id + "\n").collect(joining("", "id\n", "x\n")));
        assertThat(run("ingest", table, all).err()).contains("in row 50001");
        sql("UPDATE @ SET port = 'Aden' WHERE id = 77");
        run("ingest --claim-ttl 1s", table, write("other.csv", "id\n-1\n")).text();
        run("mover --from log --to files --leave 0s --every 0s --once", table).text();
        run("purge", table);

        assertThat(run("ingest --claim-ttl 1s", table, write("one.csv", "id\n77\n"))
                        .err())
                .contains("changed or erased since", "--id NAME", "--forget ingest-");
        run("ingest --id next", table, write("next.csv", "id\n-2\n")).text();
        assertThat(sql(COUNTS)).containsExactly("50002,50002");
    }

    @Test
    void anyOneRowOfAFailedIngestIsRefusedAndNoOtherWritersRowIs() throws IOException {
        create("id long", "").text();
        Path before = write("before.csv", "id\n-1\n");
        Path after = write("after.csv", "id\n-2\n");
        run("ingest", table, before).text();
        Path all = write(
                "all.csv", IntStream.range(0, 50_000).mapToObj(id -> id + "\n").collect(joining("", "id\n", "x\n")));
        assertThat(run("ingest", table, all).err()).contains("in row 50001");
        for (Path meant : List.of(after, after, before)) {
            run("ingest", table, meant).text();
        }

        assertThat(run("ingest", table, write("one.csv", "id\n77\n")).err()).contains("up to row 50000");
        assertThat(sql(COUNTS)).containsExactly("50004,50002");
    }

    @Test
    void aSecondDownloadOfEqualBytesIsRefusedUntilItsMeaningIsGiven() throws IOException {
        create("id long", "").text();
        load(write("in/a.csv", "id\n1\n")).text();
        Path next = write("in/a (1).csv", "id\n1\n");
        load(next).assertFailed(ExitCode.REFUSED, "a (1).csv equals");
        load(home.resolve("in")).assertFailed(ExitCode.REFUSED, "in/a.csv");
        load(next, "--copies=skip").text();
        assertThat(sql(COUNTS)).containsExactly("1,1");
        load(next, "--copies=load").text();
        load(home.resolve("in")).text();
        assertThat(sql(COUNTS)).containsExactly("2,1");
    }

    @Test
    void aCopyStaysOneUnderANewName() throws IOException {
        create("id long", "").text();
        Path in = home.resolve("in");
        load(write("in/b.csv", "id\n1\n")).text();
        Path copy = write("in/a.csv", "id\n1\n");
        sql("DELETE FROM @");

        load(in, "--again=first").assertFailed(ExitCode.REFUSED, "a.csv equals");
        load(in, "--again=first", "--copies=skip").text();
        load(in, "--again=first", "--copies=skip").text();
        assertThat(sql(COUNTS)).containsExactly("1,1");
        assertThat(load(copy, "--again=alone").text()).startsWith("Loaded 1 row");
        assertThat(load(in, "--again=both").text()).startsWith("Loaded 2 rows");
    }

    @Test
    void aSkippedCopyCanStillBeLoaded() throws IOException {
        create("id long", "").text();
        load(write("in/monday.csv", "id\n1\n")).text();
        load(write("in/tuesday.csv", "id\n1\n"), write("in/wednesday.csv", "id\n2\n"), "--copies=skip")
                .text();
        load(home.resolve("in"), "--copies=load").text();
        assertThat(sql(COUNTS)).containsExactly("3,2");
    }

    @Test
    void theMendedFileOfAFailedDirectoryIsNotToldToSkipTheRowsOfOtherFiles() throws IOException {
        create("id long", "").text();
        String rows = IntStream.range(0, 50_000).mapToObj(id -> id + "\n").collect(joining("", "id\n", ""));
        write("in/a.csv", "id\n-1\n");
        write("in/b.csv", rows + "x\n");
        assertThat(run("ingest", table, home.resolve("in")).err()).contains("in row 50002");
        assertThat(run("ingest --claim-ttl 1s", table, write("in/b.csv", rows)).err())
                .contains("Take the rows that the table has out")
                .doesNotContain("--skip 50000");
    }

    @Test
    void aRowOfAFailedIngestIsKnownAfterItsFloatWasWidened() throws IOException {
        create("id long; kg float", "").text();
        Path all = write(
                "all.csv",
                IntStream.range(0, 50_000).mapToObj(id -> id + ",0.1\n").collect(joining("", "id,kg\n", "x,\n")));
        assertThat(run("ingest", table, all).err()).contains("in row 50001");
        run("schema widen-column", table, "kg", "double").text();

        assertThat(run("ingest --claim-ttl 1s", table, write("one.csv", "id,kg\n77,0.1\n"))
                        .err())
                .contains("up to row 50000");
    }

    @Test
    void aDoubleThatWasNeverAFloatIsComparedWhole() throws IOException {
        create("id long; at double; kg float", "").text();
        Path all = write(
                "all.csv",
                IntStream.range(0, 50_000)
                        .mapToObj(n -> "1," + (1_799_300_000 + n) + "\n")
                        .collect(joining("", "id,at\n", "x,\n")));
        assertThat(run("ingest", table, all).err()).contains("in row 50001");
        run("schema widen-column", table, "kg", "double").text();

        run("ingest", table, write("next.csv", "id,at\n1,1799350001\n")).text();
        assertThat(sql(COUNTS)).containsExactly("50001,1");
    }

    @Test
    void afterACorrectionAKeyThatAFailedIngestRepeatsIsRefusedAndNoOther() throws IOException {
        createWithARowStore();
        Path all = write(
                "all.csv",
                IntStream.range(0, 50_000)
                        .mapToObj(n -> n / 2 + ",p" + n + "\n")
                        .collect(joining("", "id,port\n", "x,\n")));
        assertThat(run("ingest", table, all).err()).contains("in row 50001");
        run("correct", table, "--key=id=77", "--set=port=Aden").text();

        assertThat(run("ingest --claim-ttl 1s", table, write("same.csv", "id,port\n77,p154\n"))
                        .err())
                .contains("up to row 50000", "--id");
        run("ingest", table, write("next.csv", "id,port\n30000,Busan\n")).text();
        assertThat(sql(COUNTS)).containsExactly("50001,25001");
    }

    @Test
    void aRowOfAFailedIngestIsKnownByItsKeyOnceACorrectionMayHaveChangedIt() throws IOException {
        createWithARowStore();
        run("ingest", table, write("early.csv", "id\n-1\n")).text();
        Path all = write(
                "all.csv", IntStream.range(0, 50_000).mapToObj(id -> id + "\n").collect(joining("", "id\n", "x\n")));
        assertThat(run("ingest", table, all).err()).contains("in row 50001");
        run("ingest", table, write("same-key.csv", "id,port\n78,Busan\n")).text();

        run("correct", table, "--key=id=77", "--set=port=Aden").text();
        assertThat(run("ingest --claim-ttl 1s", table, write("one.csv", "id\n77\n"))
                        .err())
                .contains("up to row 50000");
        run("ingest", table, write("others.csv", "id\n-1\n50000\n")).text();
        assertThat(sql(COUNTS)).containsExactly("50004,50002");
    }

    @Test
    void anIngestIsRecognisedInAnotherSpelling() throws IOException {
        create("id long; fee decimal(9,2); paid boolean", "").text();
        String rows = IntStream.range(0, 50_000)
                .mapToObj(id -> id + ",1.50,true\n")
                .collect(joining("", "id,fee,paid\n", ""));
        assertThat(run("ingest", table, write("a.csv", rows + "x,,\n")).err()).contains("in row 50001");

        Path mended = write("mended.csv", rows.replace("1.50,true", "1.5,True") + "50000,,\n");
        assertThat(run("ingest", table, mended).err()).contains("--skip 50000");
        assertThat(sql(COUNTS)).containsExactly("50000,50000");
    }

    @Test
    void aMendedLoadFromAPipeIsRefused() throws IOException {
        create("id long; n int", "").text();
        try (Stores stores = new Stores()) {
            assertThatThrownBy(() ->
                            dying(stores, null, 2).run(List.of(), List.of(large("a", 0, 1, "snappy")), share -> {}))
                    .hasMessage("killed");
            assertThatThrownBy(() ->
                            dying(stores, null, -1).run(List.of(), List.of(large("b", 0, 1, "zstd")), share -> {}))
                    .hasMessageContaining("the input from a pipe to begin as it did");
        }
    }

    @Test
    void aRefusedInputLeavesTheNoteOfAPausedIngestAloneAndAnEarlierReleaseCanReadIt() throws IOException {
        create("id long", "").text();
        Path other = write("other.csv", "id\n-1\n-2\n0\n");
        Path similar = write(
                "similar.csv", IntStream.range(0, 100).mapToObj(id -> id + "\n").collect(joining("", "id\n", "-1\n")));
        List<String> notes = new ArrayList<>();
        Iterator<List<Map<String, ?>>> pipe = Stream.of(0, 100, 200)
                .<List<Map<String, ?>>>map(first -> {
                    if (first == 200) {
                        client.progress(TableName.parse(table)).join().notes().forEach(note -> notes.add(note.note()));
                        assertThat(run("ingest --claim-ttl 1s", table, other).err())
                                .contains("may repeat");
                        assertThat(run("ingest --claim-ttl 1s", table, similar).err())
                                .contains("a similar input");
                    }
                    return IntStream.range(first, first + 100)
                            .<Map<String, ?>>mapToObj(id -> Map.of("id", (long) id))
                            .toList();
                })
                .iterator();
        try (Stores stores = new Stores()) {
            new ResumableIngest(context(stores), "log", ResumableIngest.Options.NONE)
                    .run(pipe, 0, done -> {}, () -> true);
        }

        assertThat(sql(COUNTS)).containsExactly("300,300");
        assertThat(notes).hasSize(2);
        assertThat(new ObjectMapper().readTree(notes.get(0)).fieldNames())
                .toIterable()
                .containsExactly("beginning", "target", "done", "doubt");
        assertThat(notes.get(0)).contains("Upgrade this client", "Its traces are");
    }

    private void createWithARowStore() throws IOException {
        run("table create -f", write("table.yaml", """
                table: %s
                columns: [{name: id, type: long, key: true}, {name: port, type: string}]
                sources: [{name: rows, kind: rows, lanes: 1, location: rows}]
                """.formatted(table)), "--store-dir", home)
                .text();
    }

    /** @param last the value of n in its last row */
    private Path large(String name, int first, int last, String codec) throws SQLException {
        return export(
                name,
                "SELECT range + %s AS id, if(range = %s, %s, 0) AS n FROM range(%s)"
                        .formatted(first, ROWS - 1, last, ROWS),
                "FORMAT parquet, ROW_GROUP_SIZE 2048, COMPRESSION " + codec);
    }

    /** @param fatal at which step it is killed, of those just before and after each commit, or -1 */
    private void loadUntil(Path input, @Nullable String again, int fatal) throws IOException {
        try (Stores stores = new Stores()) {
            Load load = dying(stores, again, fatal);
            if (fatal < 0) {
                load.run(List.of(input), share -> {});
            } else {
                assertThatThrownBy(() -> load.run(List.of(input), share -> {})).hasMessage("killed");
            }
        }
    }

    private Load dying(Stores stores, @Nullable String again, int fatal) {
        AtomicInteger steps = new AtomicInteger();
        WorkerContext context = context(stores).withListener(event -> {
            if ((event.step() == Step.STAGED || event.step() == Step.SAVED) && steps.incrementAndGet() == fatal) {
                throw new IllegalStateException("killed");
            }
        });
        return new Load(context, new Load.Options(null, again, List.of(), 1));
    }

    private WorkerContext context(Stores stores) {
        return WorkerContext.of(client, stores, TableName.parse(table), "load");
    }

    private static int hashOf(String text) {
        CRC32C hash = new CRC32C();
        hash.update(("=" + text).getBytes(StandardCharsets.UTF_8));
        return (int) hash.getValue();
    }

    private void setNote(String id, String text) {
        Table now = client.cut(TableName.parse(table)).join().table();
        client.submit(Commit.of("earlier", new SetProgress(now.name(), now.id(), id, 0, 1, text)))
                .join()
                .orThrow();
    }
}
