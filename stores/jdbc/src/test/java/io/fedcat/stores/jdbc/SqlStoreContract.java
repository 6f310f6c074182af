package io.fedcat.stores.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Row;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.codec.Json;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.Revision;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.contract.ChildProcess;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.stores.contract.RowStoreContract;
import io.fedcat.stores.jdbc.postgres.PostgresDialect;
import io.fedcat.stores.jdbc.sql.Dialect;
import io.fedcat.stores.jdbc.sqlite.SqliteDialect;
import io.fedcat.stores.location.Tenancy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The row store's contract, and what a store in a SQL database must do when another program changes its tables. */
abstract class SqlStoreContract extends RowStoreContract {
    static final LaneRange SHOWN = new LaneRange(0, 0, 5, 2);

    /** Runs a statement on the tables of lane 0, as another program would. */
    abstract void tamper(String statement) throws SQLException, IOException;

    String textOfLength(int length) {
        return "repeat('x', %s)".formatted(length);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM versions",
                "DELETE FROM versions WHERE fedcat_position = 0",
                "DELETE FROM versions WHERE fedcat_position = 4",
                "DELETE FROM versions WHERE fedcat_since = 2",
                "UPDATE versions SET fedcat_until = NULL",
                "UPDATE versions SET fedcat_until = 2 WHERE fedcat_position = 3",
                "UPDATE versions SET fedcat_origin_position = 7",
                "UPDATE versions SET fedcat_origin_source = NULL",
                "UPDATE versions SET c2 = 'edited' WHERE fedcat_position = 3",
                "UPDATE versions SET c2 = NULL WHERE fedcat_position = 3",
                "UPDATE versions SET c1 = c1 + 1",
                "DELETE FROM fields WHERE name = 'c2'",
                "DELETE FROM lane"
            })
    void aScanOfRowsThatAnotherProgramChangedFails(String statement) throws SQLException, IOException {
        fill();
        tamper(statement);

        assertThatExceptionOfType(MissingDataException.class)
                .isThrownBy(() -> scan(SHOWN))
                .withMessageContaining("damaged, or was changed by another program");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DELETE FROM versions", "DELETE FROM versions WHERE fedcat_position = 3"})
    void aLaneWhoseRowsWereRemovedDoesNotHoldItsRange(String statement) throws SQLException, IOException {
        fill();
        open().requireHeld(SHOWN);
        tamper(statement);

        assertThatExceptionOfType(MissingDataException.class)
                .isThrownBy(() -> open().requireHeld(SHOWN))
                .withMessageContaining("damaged, or was changed by another program");
    }

    @Test
    void theSurveyCountsEveryRow() throws SQLException, IOException {
        fill();
        tamper("DELETE FROM versions WHERE fedcat_position = 0");

        assertThatExceptionOfType(MissingDataException.class).isThrownBy(() -> open().requireHeld(SHOWN));
    }

    @Test
    void ofShortRangesThatAreReadTogetherOnlyTheDamagedOneFails() throws SQLException, IOException {
        List<Row> sound = fill();
        tamper("DELETE FROM versions WHERE fedcat_position = 4");
        Function<LaneRange, BatchReader> together =
                open().prefetch(List.of(SHOWN.upTo(2), SHOWN.onFrom(3)), events().all());

        assertThat(together.apply(SHOWN.upTo(2)).rows().toList()).isEqualTo(sound.subList(0, 2));
        assertThatExceptionOfType(MissingDataException.class)
                .isThrownBy(() -> together.apply(SHOWN.onFrom(3)).rows().toList());
    }

    @Test
    void aSalvageGivesUpOnlyTheDamagedRows() throws SQLException, IOException {
        List<Row> sound = fill();
        tamper("DELETE FROM versions WHERE fedcat_position = 0");
        tamper("UPDATE versions SET c2 = 'edited' WHERE fedcat_position = 4");

        assertThat(open().salvage(3, SHOWN, false, events().all())).isEqualTo(2);
        assertThat(scan(new LaneRange(0, 0, 5, 3))).isEqualTo(sound.subList(1, 3));
    }

    @Test
    void rowsFromTheFutureCountAsOld() throws SQLException, IOException {
        fill();
        tamper("UPDATE arrivals SET time_ms = time_ms + " + Duration.ofDays(365).toMillis());
        open().stage(new Revision(3, 0, 5, 2, rows(5, 8, "young"), List.of()), events().all());

        assertThat(open().positionAt(new LaneRange(0, 0, 8, 3), Instant.now().minus(Duration.ofHours(1))))
                .isEqualTo(5);
    }

    @Test
    void rowsOfAWriterThatIsALittleFastStayForCorrections() throws SQLException, IOException {
        fill();
        tamper("UPDATE arrivals SET time_ms = time_ms + "
                + Duration.ofMinutes(30).toMillis());

        assertThat(open().positionAt(SHOWN, Instant.now().minus(Duration.ofHours(1))))
                .isZero();
    }

    @Test
    void doesNotSayThatASalvageChangedNothing() throws SQLException, IOException {
        fill();
        tamper("DELETE FROM versions WHERE fedcat_position = 0");
        open().salvage(3, SHOWN, false, events().all());

        assertThatExceptionOfType(MissingDataException.class)
                .isThrownBy(() -> open().differences(new LaneRange(0, 0, 5, 3), 2));
    }

    @Test
    void aSalvageThatWasNotCommittedHidesNoDamage() throws SQLException, IOException {
        fill();
        tamper("DELETE FROM versions WHERE fedcat_position = 0");
        open().salvage(3, SHOWN, false, events().all());
        open().stage(new Revision(4, 0, 5, 2, List.of(), List.of()), events().all());

        assertThatExceptionOfType(MissingDataException.class).isThrownBy(() -> scan(new LaneRange(0, 0, 5, 4)));
    }

    @Test
    void aLaneThatAnEarlierReleaseWroteIsReadAndTakenOver() throws SQLException, IOException {
        List<Row> expected = fill();
        for (String column : List.of("restored", "staged_at_ms", "kept_versions")) {
            tamper("ALTER TABLE lane DROP COLUMN " + column);
        }
        tamper("UPDATE lane SET attempt = 1, checksum = " + checksumOfTheEarlierRelease());

        assertThat(scan(SHOWN)).isEqualTo(expected);
        open().takeOver(100, new LaneBounds(LaneVector.of(0), LaneVector.of(5), LaneVector.of(2)));
        open().stage(new Revision(101, 0, 5, 2, List.of(), List.of()), events().all());
        assertThat(scan(new LaneRange(0, 0, 5, 101))).isEqualTo(expected);
    }

    /** Of the lane that {@link #fill} leaves. */
    private long checksumOfTheEarlierRelease() {
        Dialect dialect = location().startsWith("postgres") ? new PostgresDialect() : new SqliteDialect();
        Checksum checksum = new Checksum();
        LongStream.of(2, 1, events().table().schema().id(), 1, 0, 0, 2, 0).forEach(checksum::add);
        checksum.add("c1")
                .add(1)
                .add(dialect.column("\"c1\"", ScalarType.parse("long")))
                .add("INDEXED");
        checksum.add("c2")
                .add(2)
                .add(dialect.column("\"c2\"", ScalarType.parse("string")))
                .add("PLAIN");
        return checksum.finish();
    }

    @Test
    void worksWhereNumbersAreWrittenInOtherDigits() {
        Locale usual = Locale.getDefault();
        Locale.setDefault(Locale.forLanguageTag("ar-EG-u-nu-arab"));
        try {
            List<Row> expected = fill();
            assertThat(scan(SHOWN)).isEqualTo(expected);
        } finally {
            Locale.setDefault(usual);
        }
    }

    /** The catalog refuses such fields, but the store's SQL must not depend on that. */
    @Test
    void hostileFieldsAreMereNames() {
        String hostile = "x'); DROP TABLE versions; --\" ?#%41 *[a] $(id)";
        Fixture mapped = events().map("id", "id " + hostile).map("note", "note " + hostile);
        List<Row> corrected = rows(0, 1, "corrected");

        open().stage(new Revision(1, 0, 0, 0, rows(0, 1, "first"), List.of()), mapped.all());
        open().stage(new Revision(2, 0, 1, 1, corrected, List.of()), mapped.all());

        assertThat(open().read(new LaneRange(0, 0, 1, 2), mapped.all()).toList())
                .isEqualTo(corrected);
    }

    @Test
    void aRowThatIsLongerThanTheHeapFailsOnlyItsScan(@TempDir Path dir) throws SQLException, IOException {
        fill();
        tamper("UPDATE versions SET c2 = %s WHERE fedcat_position = 3".formatted(textOfLength(80_000_000)));

        assertTooLargeForASmallHeap(dir);
    }

    final void assertTooLargeForASmallHeap(Path dir) throws IOException {
        Path table = Files.write(dir.resolve("table.json"), Json.write(events().table()));
        Map<String, String> own =
                settings().at(Tenancy.of(events().table(), events().source()).location());
        Path settings = Files.write(
                dir.resolve("stores.json"), Json.write(Map.of(events().source().location(), own)));

        try (ChildProcess reader = new ChildProcess(
                List.of("env", "JDK_JAVA_OPTIONS=-Xmx64m"),
                dir,
                SmallReader.class,
                table.toString(),
                settings.toString())) {
            assertThat(reader.readLine()).contains("a larger heap").doesNotContain("MissingData");
        }
    }

    /** Stages five rows, then corrects the second and deletes the third. Returns the rows that {@link #SHOWN} has. */
    final List<Row> fill() {
        List<Row> first = rows(0, 5, "first");
        List<Row> corrected = rows(1, 2, "corrected");
        RowStore store = open();
        store.stage(new Revision(1, 0, 0, 0, first, List.of()), events().all());
        store.stage(new Revision(2, 0, 5, 1, corrected, List.of(2L)), events().all());
        return List.of(first.get(0), corrected.get(0), first.get(3), first.get(4));
    }

    final List<Row> scan(LaneRange range) {
        return open().read(range, events().all()).toList();
    }

    final Fixture events() {
        return Fixture.of(SourceKind.ROWS, location());
    }

    final RowStore open() {
        return anotherProcess().rows(events().table(), events().source());
    }
}
