package io.fedcat.stores.location;

import static io.fedcat.model.table.SourceKind.LOG;
import static io.fedcat.model.table.SourceKind.ROWS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TenancyTest {
    private static final CatalogId CATALOG = CatalogId.random();
    private static final long TABLE = 2;
    private static final long DROPPED = 1;

    @Test
    void keepsWhatIsRetainedOfALogUnderAnySpellingOfTheLocation(@TempDir Path directory) throws IOException {
        Path log = Files.createDirectory(directory.resolve("log"));
        Path link = Files.createSymbolicLink(directory.resolve("link"), log);

        assertThat(lowest(
                        tenancy(LOG, log.toString(), null),
                        retained(TABLE, "own", LOG, log + "/", null, 9, 9, 9),
                        retained(DROPPED, "own", LOG, "file://" + log, null, 5, 9, 7),
                        retained(TABLE, "twin", LOG, link.toString(), null, 9, 6),
                        retained(TABLE, "other", LOG, log + "2", null, 0, 0, 0),
                        retained(TABLE, "other", LOG, "relative", null, 0, 0, 0),
                        retained(TABLE, "other", LOG, "kafka://broker/log", null, 0, 0, 0)))
                .isEqualTo(LaneVector.of(5, 6, 7));
    }

    @Test
    void aRowStoreGoesByItsOwnTableAndSourceAtAnyLocation() {
        assertThat(lowest(
                        tenancy(ROWS, "/rows", null),
                        retained(TABLE, "own", ROWS, "/rows", null, 9),
                        retained(TABLE, "own", ROWS, "/former", null, 7),
                        retained(DROPPED, "own", ROWS, "/rows", null, 3, 500)))
                .isEqualTo(LaneVector.of(7));
    }

    @Test
    void aLogGoesByItsIdentityWhereBothAreKnown() {
        assertThat(lowest(
                        tenancy(LOG, "kafka://east/events", "east"),
                        retained(TABLE, "own", LOG, "kafka://east/events", "east", 9, 9, 9),
                        retained(TABLE, "other", LOG, "kafka://west/events", "west", 1, 1, 1),
                        retained(DROPPED, "other", LOG, "kafka://east/renamed", "east", 5, 9, 9),
                        retained(TABLE, "own", LOG, "kafka://east/former", null, 9, 6, 9)))
                .isEqualTo(LaneVector.of(5, 6, 9));
    }

    @Test
    void aDroppedTableLetsGoOfNoLaneThatItsSuccessorMayHaveGainedSince() {
        assertThat(lowest(
                        tenancy(LOG, "/log", "one"),
                        retained(DROPPED, "own", LOG, "/log", "one", 500, 500),
                        retained(TABLE, "own", LOG, "/log", "one", 0)))
                .isEqualTo(LaneVector.of(0));
    }

    @Test
    void aRelativeLocationHasNoPath() {
        assertThatExceptionOfType(StoreException.class).isThrownBy(new Location("data/log")::path);
    }

    private static Tenancy tenancy(SourceKind kind, String location, @Nullable String identity) {
        return new Tenancy(CATALOG, TableName.parse("a.b"), TABLE, "own", kind, new Location(location), identity);
    }

    private static LaneVector lowest(Tenancy tenancy, Retention.Store... stores) {
        return tenancy.lowest(
                new Retention(1, 1, 0, List.of(), List.of(stores), List.of(), CATALOG), Retention.Store::start);
    }

    private static Retention.Store retained(
            long tableId, String source, SourceKind kind, String location, @Nullable String identity, long... start) {
        LaneVector attachedAt = LaneVector.zeros(kind == LOG && tableId == TABLE ? start.length : 0);
        return new Retention.Store(
                tableId,
                source,
                kind,
                location,
                identity,
                LaneVector.of(start),
                LaneVector.EMPTY,
                List.of(),
                List.of(),
                List.of(),
                attachedAt);
    }
}
