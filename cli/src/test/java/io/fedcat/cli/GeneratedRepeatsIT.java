package io.fedcat.cli;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.ingest.ResumableIngest;
import io.fedcat.workers.load.Load;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Generated trees are loaded and ingested by runs that are killed on either side of each commit. Between the runs, files are mended, renamed
 * and linked, and directories are spelt anew. A user who repeats the command, and does what its refusals say, gets each row once.
 */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GeneratedRepeatsIT extends LoadedTables {
    private static final int FILES = 4;
    private static final int ROWS_PER_FILE = 6;
    private static final int ROWS_PER_BATCH = 5;
    private static final Set<Step> AROUND_COMMITS = EnumSet.of(Step.STAGED, Step.SAVED, Step.NOTED, Step.PUBLISHED);
    private static final Pattern ADVICE = Pattern.compile("--forget (ingest-\\w+)");

    private final Random random = new Random(1);
    private final List<String> expected = new ArrayList<>();

    private static final class Killed extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    @Test
    void aLoadGivesEachRowOnce() throws IOException {
        create("id long; month int", "").text();
        for (int fatal = 1; fatal <= 2 * FILES; fatal++) {
            Path tree = newTree();
            assertThat(loadUntil(tree, fatal)).isFalse();
            rearrange(tree);
            loadUntil(tree, 1 + random.nextInt(2));
            Path last = write(tree + "/month=9/last.csv", "id\nx\n");
            assertThat(load(tree).err()).contains("last.csv", "found 'x'");
            fill(last);
            rearrange(tree);
            load(tree).text();
            rearrange(tree);
            assertThat(load(tree).text()).startsWith("Loaded 0 rows");

            Path original = filesOf(tree).get(random.nextInt(FILES));
            Path twin = Files.copy(original, original.resolveSibling("twin.csv"));
            rowsOf(twin).forEach(row -> expected.add(lineOf(row)));
            if (load(random.nextBoolean() ? tree : twin).exitCode() != 0) {
                load(twin, "--copies=load").text();
            }
            assertThat(sql("FROM @")).containsExactlyInAnyOrderElementsOf(expected);
            assertThat(load(tree).text()).startsWith("Loaded 0 rows");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"log", "rows"})
    void anIngestGivesEachRowOnce(String source) throws IOException {
        run("table create -f", write("table.yaml", """
                table: %s
                columns: [{name: id, type: long, key: true}, {name: month, type: int}]
                sources: [{name: %s, kind: %<s, lanes: 2, location: store}]
                """.formatted(table, source)), "--store-dir", home)
                .text();
        boolean outlivedAllSteps = false;
        for (int fatal = 1; !outlivedAllSteps; fatal++) {
            Path tree = newTree();
            outlivedAllSteps = pipeUntil(tree, source, fatal);
            boolean isDone = outlivedAllSteps;
            for (int repeat = 0; !isDone; repeat++) {
                if (random.nextInt(4) > 0) {
                    rearrange(tree);
                }
                try {
                    isDone = fatal == 4
                            ? ingestByItsPath(tree)
                            : pipeUntil(tree, source, repeat < 2 ? 1 + random.nextInt(6) : -1);
                } catch (StoreException refusal) {
                    follow(String.valueOf(refusal.getMessage()), tree);
                }
            }
            assertThat(sql("FROM @")).containsExactlyInAnyOrderElementsOf(expected);
        }
        assertThat(expected).hasSizeGreaterThan(10 * FILES * ROWS_PER_FILE);
    }

    private Path newTree() throws IOException {
        Path tree = home.resolve("tree" + expected.size());
        for (int file = 0; file < FILES; file++) {
            fill(tree.resolve("month=%s/%s.csv".formatted(1 + random.nextInt(3), file)));
        }
        return tree;
    }

    private void fill(Path file) throws IOException {
        save(file, IntStream.range(0, ROWS_PER_FILE).mapToObj(row -> String.valueOf(expected.size() + row)));
        rowsOf(file).forEach(row -> expected.add(lineOf(row)));
    }

    private void save(Path file, Stream<String> ids) throws IOException {
        write(file.toString(), ids.map(id -> id + "\n").collect(joining("", "id\n", "")));
    }

    /** It changes no row, but may change their order. */
    private void rearrange(Path tree) throws IOException {
        for (Path file : filesOf(tree)) {
            Files.move(file, file.resolveSibling(random.nextInt(Integer.MAX_VALUE) + ".csv"));
        }
        Path month = requireNonNull(filesOf(tree).get(random.nextInt(FILES)).getParent());
        Path respelt =
                Files.move(month, tree.resolve(month.getFileName().toString().replace("=", "=0")));
        Files.createSymbolicLink(respelt.resolve("up" + random.nextInt(Integer.MAX_VALUE)), tree);
    }

    /** Takes the rows that the table has out of the input, and gives up the ingest that the refusal names. */
    private void follow(String refusal, Path tree) throws IOException {
        Matcher advice = ADVICE.matcher(refusal);
        assertThat(advice.find()).as(refusal).isTrue();
        Set<String> present = Set.copyOf(sql("FROM @"));
        for (Path file : filesOf(tree)) {
            save(
                    file,
                    rowsOf(file).stream()
                            .filter(row -> !present.contains(lineOf(row)))
                            .map(row -> row.get("id")));
        }
        run("ingest --forget", advice.group(1), table, write("none.jsonl", "")).text();
    }

    /** Returns whether it came to its end. */
    private boolean loadUntil(Path tree, int fatal) throws IOException {
        try (Stores stores = new Stores()) {
            new Load(dying(stores, fatal), new Load.Options(null, null, List.of(), 1)).run(List.of(tree), share -> {});
            return true;
        } catch (Killed killed) {
            return false;
        }
    }

    /** As {@link #loadUntil}, for an ingest to which a pipe gives the tree's rows. */
    private boolean pipeUntil(Path tree, String source, int fatal) throws IOException {
        List<Map<String, String>> rows = new ArrayList<>();
        for (Path file : filesOf(tree)) {
            rows.addAll(rowsOf(file));
        }
        Stream<List<Map<String, String>>> batches = IntStream.iterate(
                        0, from -> from < rows.size(), from -> from + ROWS_PER_BATCH)
                .mapToObj(from -> rows.subList(from, Math.min(rows.size(), from + ROWS_PER_BATCH)));
        try (Stores stores = new Stores()) {
            new ResumableIngest(
                            dying(stores, fatal).withClaimTtl(Duration.ofSeconds(2)),
                            source,
                            ResumableIngest.Options.NONE)
                    .run(batches.iterator(), 0, done -> {}, () -> true);
            return true;
        } catch (Killed killed) {
            return false;
        }
    }

    private boolean ingestByItsPath(Path tree) {
        Run ingest = run("ingest", table, tree);
        if (ingest.exitCode() != 0) {
            throw new StoreException(ingest.err());
        }
        return true;
    }

    private WorkerContext dying(Stores stores, int fatal) {
        AtomicInteger steps = new AtomicInteger();
        return WorkerContext.of(client, stores, TableName.parse(table), "job").withListener(event -> {
            if (AROUND_COMMITS.contains(event.step()) && steps.incrementAndGet() == fatal) {
                throw new Killed();
            }
        });
    }

    private static List<Path> filesOf(Path tree) throws IOException {
        try (Stream<Path> all = Files.walk(tree)) {
            return all.filter(Files::isRegularFile).sorted().toList();
        }
    }

    private static List<Map<String, String>> rowsOf(Path file) throws IOException {
        String month = String.valueOf(file.getParent()).replaceFirst(".*=", "");
        return Files.readAllLines(file).stream()
                .skip(1)
                .map(id -> Map.of("id", id, "month", month))
                .toList();
    }

    private static String lineOf(Map<String, String> row) {
        return row.get("id") + "," + Integer.parseInt(row.get("month"));
    }
}
