package io.fedcat.engines.duckdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.data.row.Origin;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Edits;
import io.fedcat.workers.edit.Editor;
import io.fedcat.workers.edit.RowChanges;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A file of two row groups, whose rows have their numbers as ids, is queried through copies of its live rows. */
class LiveCopiesIT {
    @RegisterExtension
    static final TestCatalog CATALOG = new TestCatalog();

    private static final long ROWS = 140_000;

    /** The cast fails on the row 7. */
    private static final String SUMS = "SELECT count(*), sum(id)::bigint FROM %s WHERE note::bigint = id %% 100";

    private record Version(CutSource cut, LongPredicate isDead) {
        List<Object> sums() {
            return List.of(live().count(), live().sum());
        }

        LongStream live() {
            return LongStream.range(0, ROWS).filter(isDead.negate());
        }
    }

    private static final class Edited {
        final SqlEngine engine = new SqlEngine(CATALOG.stores(), SqlOptions.forThreads(2));
        final TestTable table;
        final String name;
        LongPredicate isDead = id -> false;

        Edited(String name) {
            this.name = name;
            this.table = CATALOG.create(name, "note string");
            RowChanges.Builder changes = changes();
            LongStream.range(0, ROWS)
                    .forEach(id -> changes.add(List.of(id, id == 7 ? "seven" : Long.toString(id % 100))));
            new Editor(table.context()).apply(changes::build);
        }

        Version delete(LongPredicate ids) {
            RowChanges.Builder changes = changes();
            LongStream.range(0, ROWS)
                    .filter(ids.and(isDead.negate()))
                    .forEach(id -> changes.kill(new Origin(Edits.SOURCE, 0, id)));
            new Editor(table.context()).apply(changes::build);
            isDead = isDead.or(ids);
            return new Version(CutSource.of(table.cut()), isDead);
        }

        void check(Version version) {
            assertThat(engine.query(SUMS.formatted(name), version.cut()).toList())
                    .containsExactly(version.sums());
        }

        String plan(Version version) {
            return engine.query("EXPLAIN " + SUMS.formatted(name), version.cut())
                    .toList()
                    .toString();
        }

        void checkUntilCopied(Version version) {
            await().atMost(Duration.ofMinutes(2)).until(() -> {
                check(version);
                return !plan(version).contains(MaskFunction.NAME);
            });
            check(version);
        }

        List<Path> copies() throws IOException {
            try (Stream<Path> all = Files.list(LocalCopyCache.ofThisProcess()
                    .directoryOf(table.cut().table().id()))) {
                return all.toList();
            }
        }

        private RowChanges.Builder changes() {
            Cut cut = table.cut();
            return new RowChanges.Builder(cut.table(), cut.version());
        }
    }

    @Test
    void oneCopyServesLaterCutsAtOnceAndNoEarlierOne() {
        Edited table = new Edited("live.cuts");
        Version earlier = table.delete(id -> id == 7);
        Version copied = table.delete(id -> id < 100_000 && id % 10 == 3);
        table.checkUntilCopied(copied);
        await().atMost(Duration.ofMinutes(2)).until(() -> !table.plan(copied).contains("is_dead"));

        List<Version> versions = new ArrayList<>(List.of(earlier, copied));
        LongStream.range(0, 10).forEach(rest -> versions.add(table.delete(id -> id % 97 == rest)));
        assertThat(table.plan(versions.get(2))).contains("is_dead");
        versions.forEach(table::check);
        Threads.forEach(versions, table::check);
    }

    @Test
    void aValueThatIsOnlyMarkedDeadMakesNoQueryFail() {
        Edited table = new Edited("live.marked");
        table.check(table.delete(id -> id == 7));
        Version later = table.delete(id -> id >= 131_072);

        table.checkUntilCopied(later);
        assertThat(table.plan(later)).contains("is_dead");
    }

    @Test
    void aDamagedOrDeletedCopyIsGivenUp() throws IOException {
        Edited table = new Edited("live.damaged");
        table.checkUntilCopied(table.delete(id -> id == 7));
        Version version = table.delete(id -> id % 5 == 0);
        table.check(version);

        for (long place : List.of(6L, 60L, -20L)) {
            for (Path copy : table.copies()) {
                try (RandomAccessFile file = new RandomAccessFile(copy.toFile(), "rw")) {
                    file.seek(Math.floorMod(place, file.length()));
                    file.writeLong(place);
                }
            }
            table.checkUntilCopied(version);
        }
        for (Path copy : table.copies()) {
            Files.delete(copy);
        }
        table.checkUntilCopied(version);
    }
}
