package io.fedcat.stores.iceberg;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.CacheDirectory.Selection;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.cached.DamagedCacheException;
import io.fedcat.stores.cached.FreshRows;
import io.fedcat.stores.cached.Sieve;
import io.fedcat.stores.contract.EveryType;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.stores.iceberg.io.LocalFileIO;
import io.fedcat.stores.location.Tenancy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies between cached files. {@code DraftTest} has DuckDB judge the encoding. */
class CachedFilesTest {
    private static final List<LaneRange> EVERYTHING =
            List.of(LaneRange.of(0, 0, Long.MAX_VALUE), LaneRange.of(1, 0, Long.MAX_VALUE));

    private Fixture events;
    private CacheDirectory cache;

    @BeforeEach
    void openStore(@TempDir Path directory) {
        events = Fixture.of(SourceKind.FILES, directory.toString());
        cache = new IcebergStore(Tenancy.of(events.table(), events.source()), new LocalFileIO()).cache();
    }

    @Test
    void keepsEveryValueOfEveryTypeThroughEachCopy() throws IOException {
        events = EveryType.addTo(events);
        List<Row> rows = EveryType.rows();
        CachedFile all = write(List.of(), rows);
        assertHolds(all, rows);

        // These ranges leave columns without a null, with some nulls, with only nulls, and without any row.
        for (LaneRange kept : List.of(range(0, 2), range(1, 5), range(8, 9), range(20, 30))) {
            List<Row> expected = within(rows, kept);
            CachedFile copy = write(List.of(new Selection(all, List.of(kept))), List.of());
            assertHolds(copy, expected);
            assertThat(read(write(List.of(new Selection(copy, List.of(range(0, 30)))), List.of())))
                    .isEqualTo(expected);
        }
    }

    /** The sizes are those around which a dictionary's codes get another byte. */
    @ParameterizedTest
    @ValueSource(ints = {256, 257, 65_537})
    void copiesAFileWithThisManyDifferentStrings(int count) throws IOException {
        List<Row> rows = rows(0, 0, count);
        CachedFile file = write(List.of(), rows);
        assertHolds(write(List.of(new Selection(file, List.of(range(0, count)))), List.of()), rows);
    }

    @Test
    void takesOnlyTheSelectedPositionsOfEachLaneInAnyOrder() {
        CachedFile late = write(List.of(), rows(0, 5, 10));
        CachedFile early = write(List.of(), rows(0, 0, 5));
        CachedFile mixed = write(
                List.of(new Selection(late, List.of(range(5, 10))), new Selection(early, List.of(range(0, 5)))),
                rows(1, 0, 10));

        CachedFile copy = write(
                List.of(new Selection(mixed, List.of(range(2, 4), range(7, 9), LaneRange.of(1, 9, 10)))), List.of());

        assertThat(read(copy)).extracting(row -> row.get(0)).containsExactly(7L, 8L, 2L, 3L, 1009L);
    }

    @Test
    void copiesAFileOfAnOlderSchema() {
        events = events.add(3, "weight", "int");
        List<Row> rows = List.of(Row.of(new Origin("log", 0, 0), 0, 1L, "old", -7));
        List<CachedFile> files = List.of(
                write(List.of(), rows),
                cache.write(1, events.all(), List.of(), new FreshRows(List.of(range(0, 1)), reader(rows))));

        for (String type : List.of("int", "long")) {
            events = events.change("weight", "weight", type);
            for (CachedFile file : files) {
                assertThat(read(write(List.of(new Selection(file, List.of(range(0, 1)))), List.of())))
                        .extracting(row -> String.valueOf(row.values()))
                        .containsExactly("[1, old, -7]");
            }
        }
    }

    @Test
    void refusesToCopyFromAFileWithAnyColumnDamaged() throws IOException {
        CachedFile file = write(List.of(), rows(0, 0, 3));
        byte[] sound = Files.readAllBytes(Path.of(file.path()));
        for (int at = "PAR1".length(); at < sound.length; at += 7) {
            byte[] damaged = sound.clone();
            damaged[at] ^= 1;
            Files.write(Path.of(file.path()), damaged);
            assertThatThrownBy(() -> write(List.of(new Selection(file, List.of(range(0, 3)))), List.of()))
                    .isInstanceOf(DamagedCacheException.class);
        }
    }

    private void assertHolds(CachedFile file, List<Row> rows) throws IOException {
        assertThat(Files.readString(Path.of(file.path()), ISO_8859_1)).contains("fedcat version");
        assertThat(file.bytes()).isEqualTo(Files.size(Path.of(file.path())));
        assertThat(read(file)).isEqualTo(rows);
        CachedFile direct =
                cache.write(1, events.all(), List.of(), new FreshRows(List.of(range(0, Long.MAX_VALUE)), reader(rows)));
        assertThat(file.rows()).isEqualTo(direct.rows());
        assertThat(file.metrics()).isEqualTo(direct.metrics());
    }

    private CachedFile write(List<Selection> copied, List<Row> fresh) {
        List<LaneRange> ranges = fresh.isEmpty()
                ? List.of()
                : List.of(LaneRange.of(
                        fresh.get(0).origin().lane(),
                        fresh.get(0).position(),
                        fresh.get(fresh.size() - 1).position() + 1));
        return cache.writeQuickly(1, events.all(), copied, new FreshRows(ranges, reader(fresh)));
    }

    private List<Row> read(CachedFile file) {
        return cache.read(cache.describe(file, events.all()), EVERYTHING, Sieve.ALL, events.all())
                .rows()
                .toList();
    }

    private Function<LaneRange, BatchReader> reader(List<Row> rows) {
        return range -> BatchReader.of(events.all(), RowReader.of(within(rows, range)));
    }

    private static List<Row> within(List<Row> rows, LaneRange range) {
        return rows.stream()
                .filter(row -> row.position() >= range.from() && row.position() < range.to())
                .toList();
    }

    private static List<Row> rows(int lane, long from, long to) {
        return LongStream.range(from, to)
                .mapToObj(position -> Row.of(
                        new Origin("log", lane, position), position, 1000L * lane + position, "note " + position))
                .toList();
    }

    private static LaneRange range(long from, long to) {
        return LaneRange.of(0, from, to);
    }
}
