package io.fedcat.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.catalog.tables.PackedCut;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.SetProgress;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.delta.Lineage;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.ReleaseClaim;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotLayoutTest {
    private static final int TABLES = 2000;

    private final Fixture f = new Fixture();
    private final PartsInMemory disk = new PartsInMemory();

    /** One of the two is loaded from its snapshots again and again, and the other never. */
    @ParameterizedTest
    @ValueSource(longs = {2, 3})
    void aCatalogThatIsLoadedAnswersAndWritesAsOneThatIsNot(long seed) throws IOException {
        RandomTraffic steady = new RandomTraffic(Catalog.EMPTY, seed);
        RandomTraffic restarted = new RandomTraffic(Catalog.EMPTY, seed);
        Set<String> parts = new HashSet<>();
        for (int run = 0; run < 60; run++) {
            steady.run(100);
            restarted.run(100);
            disk.write(restarted.catalog());
            parts.addAll(disk.layout.partNames());
            if (run % 3 == 0) {
                SnapshotLayout.Loaded loaded = disk.read();
                restarted.continueFrom(loaded.catalog());
                disk.layout = loaded.layout();
            }
            assertThat(restarted.digest()).as("after run %d", run).isEqualTo(steady.digest());
        }
        assertThat(parts).as("the parts that were written").isNotEmpty();
    }

    @Test
    void aSnapshotCostsWhatHasChanged() throws IOException {
        createMany();
        long first = disk.write(f.catalog);
        List<String> parts = disk.layout.partNames();

        f.publish("log", 0, 10);
        f.save(new DropTable(
                name(7), requireNonNull(f.catalog.find(name(7))).schema().id()));
        f.save(Fixture.create(name(7), 9));

        assertThat(disk.write(f.catalog)).isLessThan(first / 10);
        assertThat(disk.layout.partNames()).isNotEmpty().isEqualTo(parts);
        assertLoadsWhole();
    }

    /** The rounds differ in size, so that layers are added, joined and all written anew. */
    @Test
    void tablesThatAreMadeChangedAndDroppedInBulkLoadAsTheyWere() throws IOException {
        Random random = new Random(1);
        int mostParts = 0;
        int made = 0;
        for (int fresh : new int[] {5000, 1100, 0, 30, 1000, 1200, 0, 0, 0, 0, 1000}) {
            List<Change> changes = new ArrayList<>();
            for (int i = 0; i < made; i++) {
                Table table = f.catalog.find(name(i));
                int draw = random.nextInt(100);
                if (table == null) {
                    changes.addAll(draw < 3 ? List.of(Fixture.create(name(i), 1)) : List.of());
                } else if (draw < 4) {
                    changes.add(
                            new Alter(name(i), table.schema().id(), List.of(Fixture.add("c" + f.catalog.version()))));
                } else if (draw < 10) {
                    changes.add(
                            new SetProgress(name(i), table.id(), "n" + f.catalog.version(), 0, 1, "note", false, 0));
                } else if (draw < (fresh == 0 && made > 8000 ? 40 : 12)) {
                    changes.add(new DropTable(name(i), table.schema().id()));
                }
            }
            IntStream.range(made, made + fresh).forEach(i -> changes.add(Fixture.create(name(i), 2)));
            made += fresh;
            for (int first = 0; first < changes.size(); first += 500) {
                f.save(changes.subList(first, Math.min(changes.size(), first + 500))
                        .toArray(Change[]::new));
            }
            disk.write(f.catalog);
            assertLoadsWhole();
            disk.layout = random.nextBoolean() ? disk.read().layout() : disk.layout;
            mostParts = Math.max(mostParts, disk.files.size());
        }
        assertThat(mostParts).isGreaterThan(1);
        assertThat(disk.files).doesNotContainKey("tables-1");
    }

    @Test
    void claimsAreWrittenOnceHoweverOftenTheyAreRenewed() throws IOException {
        createMany();
        List<Long> tokens = IntStream.range(0, TABLES).mapToObj(this::claim).toList();
        disk.write(f.catalog);
        List<String> parts = disk.layout.partNames();

        f.tick(1000);
        f.submit(new RenewClaims(tokens.subList(100, TABLES)));
        f.submit(new ReleaseClaim(tokens.get(500)));
        claim(600);
        f.tick(Fixture.TTL_MS - 500);
        disk.write(f.catalog);

        assertThat(f.catalog.claimCount()).isEqualTo(TABLES - 101);
        assertThat(disk.layout.partNames()).isEqualTo(parts).contains("claims-2");
        assertLoadsWhole();
        disk.layout = disk.read().layout();
        f.tick(1000);
        disk.write(f.catalog);
        assertThat(disk.layout.partNames()).containsExactly("tables-1");
        assertLoadsWhole();
    }

    private long claim(int table) {
        return f.submit(new AcquireClaim(
                        name(table), "log", ClaimKind.WRITE, LaneSet.NONE, "tester", Fixture.TTL_MS, true))
                .orThrow()
                .claim()
                .token();
    }

    @Test
    void outcomesAreWrittenOnceAndLeaveTheDiskWhenTheyAreForgotten() throws IOException {
        RenewClaims large = new RenewClaims(
                LongStream.range(-RenewClaims.MAX_TOKENS, 0).boxed().toList());
        for (int i = 0; i < 120; i++) {
            f.tick(100);
            f.submit(large);
        }
        long first = disk.write(f.catalog);
        f.submit(large);

        assertThat(disk.write(f.catalog)).isLessThan(first / 10);
        assertLoadsWhole();
        disk.layout = disk.read().layout();
        f.outwaitRetention();
        disk.write(f.catalog);
        assertThat(disk.files).isEmpty();
    }

    @Test
    void aPartThatIsLostOrAnHourOldIsWrittenAnew() throws IOException {
        createMany();
        disk.write(f.catalog);
        disk.files.clear();
        disk.write(f.catalog);
        assertLoadsWhole();

        List<String> parts = disk.layout.partNames();
        f.tick(3_600_000);
        disk.write(f.catalog);
        assertThat(disk.layout.partNames()).isNotEmpty().doesNotContainAnyElementsOf(parts);
    }

    @Test
    void aPartThatIsMissingDamagedOrAnothersIsRefused() throws IOException {
        createMany();
        disk.write(f.catalog);
        f.publish("log", 0, 10);
        PartsInMemory other = new PartsInMemory();
        other.write(f.catalog);

        requireNonNull(disk.files.get("tables-1"))[1000] ^= 1;
        assertThatThrownBy(disk::read).isInstanceOf(BrokenInvariant.class).hasMessageContaining("tables-1");
        disk.files.putAll(other.files);
        assertThatThrownBy(disk::read).isInstanceOf(BrokenInvariant.class).hasMessageContaining("tables-1");
        disk.files.clear();
        assertThatThrownBy(disk::read).isInstanceOf(IOException.class).hasMessageContaining("tables-1");
    }

    @Test
    void belowLevel12ASnapshotIsOneFileAsBefore() throws IOException {
        Fixture old = new Fixture(FormatLevel.LEVEL_11);
        IntStream.range(0, TABLES).forEach(i -> old.save(Fixture.create(name(i), 2)));
        disk.write(old.catalog);

        assertThat(disk.main).isEqualTo(Snapshots.of(old.catalog));
        assertThat(disk.files).isEmpty();

        old.apply(new Command.Tick(old.now(), 0, 0).raisingTo(FormatLevel.LEVEL_12));
        disk.write(old.catalog);
        assertThat(Snapshots.of(disk.read().catalog())).isEqualTo(Snapshots.of(old.catalog));
    }

    @Test
    void aTableIsPackedWhileItIsQuietAndServesTheSameCutsThen() {
        assertThat(requireNonNull(f.catalog.lookUp(Fixture.EVENTS)).packed()).isNotNull();
        IntStream.rangeClosed(1, 5).forEach(i -> f.publish("log", 0, i));
        Table busy = f.table();
        assertThat(requireNonNull(f.catalog.lookUp(Fixture.EVENTS)).packed()).isNull();

        f.save(Fixture.create(name(1), 2));
        f.outwaitRetention();
        PackedCut packed =
                requireNonNull(requireNonNull(f.catalog.lookUp(Fixture.EVENTS)).packed());
        assertThat(f.table()).isEqualTo(busy);
        for (long held = 0; held <= f.catalog.version(); held++) {
            ByteWriter out = new ByteWriter();
            packed.writeCut(held, out);
            assertThat(out.toArray())
                    .isEqualTo(Lineage.of(busy).forHolderOf(held).encode(new ByteWriter()))
                    .hasSizeLessThanOrEqualTo(packed.cutBytes());
        }
    }

    private void createMany() {
        for (int first = 0; first < TABLES; first += 500) {
            f.save(IntStream.range(first, first + 500)
                    .mapToObj(i -> Fixture.create(name(i), 2))
                    .toArray(Change[]::new));
        }
        // Sealed history is in no main file.
        f.apply(new Command.Tick(f.now(), 0, 0, 1, CatalogId.NONE, f.capacity));
    }

    private void assertLoadsWhole() throws IOException {
        assertThat(Snapshots.of(disk.read().catalog())).isEqualTo(Snapshots.of(f.catalog));
    }

    private static TableName name(int number) {
        return new TableName("many", "t" + number);
    }
}
