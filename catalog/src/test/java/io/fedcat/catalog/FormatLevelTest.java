package io.fedcat.catalog;

import static io.fedcat.model.FormatLevel.NEWEST;
import static io.fedcat.model.FormatLevel.OLDEST;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.table.Table;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FormatLevelTest {
    private static final Command.Tick TICK = new Command.Tick(0, 0, Fixture.RETENTION_MS);

    static Stream<FormatLevel> levels() {
        return IntStream.rangeClosed(OLDEST.number(), NEWEST.number()).mapToObj(FormatLevel::new);
    }

    @Test
    void onlyATickRaisesItAndNothingLowersIt() {
        Fixture f = new Fixture(OLDEST);
        f.publish("log", 0, 10);
        f.outwaitRetention();
        assertThat(f.catalog.level()).isEqualTo(OLDEST);

        f.apply(TICK.raisingTo(NEWEST));
        f.apply(TICK.raisingTo(OLDEST));

        assertThat(f.catalog.clock().level()).isEqualTo(NEWEST);
    }

    @ParameterizedTest
    @MethodSource("levels")
    void onlyTheTablesFromBeforeLevel18AreInherited(FormatLevel level) {
        Fixture f = new Fixture(level);
        Table first = f.table();
        boolean isOld = !level.has(FormatLevel.LEVEL_18);
        assertThat(f.catalog.clock().isInherited(first)).isEqualTo(isOld);
        assertThat(Backup.of(f.catalog, "old", 0).restore(1_000_000).clock().isInherited(first))
                .isEqualTo(isOld);

        f.apply(TICK.raisingTo(NEWEST));
        Table next = new Table(first.name(), first.id() + 1, 0, first.schema(), first.sources());

        for (Catalog catalog : List.of(
                f.catalog,
                Snapshots.restore(Snapshots.of(f.catalog)),
                Backup.of(f.catalog, "new", 0).restore(1_000_000))) {
            assertThat(catalog.clock().isInherited(first)).isEqualTo(isOld);
            assertThat(catalog.clock().isInherited(next)).isFalse();
        }
    }

    @ParameterizedTest
    @MethodSource("levels")
    void aSnapshotIsWrittenAtTheCatalogsLevel(FormatLevel level) {
        byte[] snapshot = Snapshots.of(new Fixture(level).catalog);

        assertThat(new String(snapshot, ISO_8859_1)).contains("fedcat catalog snapshot, format " + level);
        assertThat(Snapshots.restore(snapshot).level()).isEqualTo(level);
        assertThat(Snapshots.of(Snapshots.restore(snapshot))).isEqualTo(snapshot);
    }

    @ParameterizedTest
    @MethodSource("levels")
    void aBackupIsWrittenAtTheCatalogsLevelAndRestoredAtTheNewest(FormatLevel level) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Backup.of(new Fixture(level).catalog, "old", 0).write(bytes);

        Backup backup = Backup.read(new ByteArrayInputStream(bytes.toByteArray()));

        assertThat(backup.level()).isEqualTo(level);
        assertThat(backup.restore(1_000_000).level()).isEqualTo(NEWEST);
    }

    @ParameterizedTest
    @MethodSource("levels")
    void aReadReplicaLearnsItFromItsCopyAndFromTheChanges(FormatLevel level) throws IOException {
        Fixture f = new Fixture(level);
        ByteArrayOutputStream copy = new ByteArrayOutputStream();
        CachedCatalog.write(f.catalog, copy);
        CachedCatalog cached = CachedCatalog.read(new ByteArrayInputStream(copy.toByteArray()));
        assertThat(cached.clock()).isEqualTo(f.catalog.clock());

        CatalogChanges changes = new CatalogChanges(f.catalog);
        changes.add(TICK.raisingTo(NEWEST), f.apply(TICK.raisingTo(NEWEST)));
        cached = CatalogChanges.apply(cached, new ByteReader(changes.encode()), name -> {});

        assertThat(cached.level()).isEqualTo(NEWEST);
        assertThat(cached.clock()).isEqualTo(f.catalog.clock());
    }
}
