package io.fedcat.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.error.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TenancyTest {
    @Test
    void keepsWhatIsRetainedUnderAnySpellingOfTheLocation(@TempDir Path directory) throws IOException {
        Path log = Files.createDirectory(directory.resolve("log"));
        Path link = Files.createSymbolicLink(directory.resolve("link"), log);
        Tenancy tenancy = new Tenancy(
                CatalogId.random(), TableName.parse("a.b"), 1, "log", SourceKind.LOG, new Location(log.toString()));
        List<Retention.Store> stores = List.of(
                retained(log + "/", 9, 9),
                retained("file://" + log, 5, 9, 7),
                retained(link.toString(), 9, 6),
                retained(log + "2", 0, 0, 0),
                retained("relative", 0, 0, 0),
                retained("kafka://broker/log", 0, 0, 0));

        assertThat(tenancy.lowest(
                        new Retention(1, 1, 0, List.of(), stores, List.of(), tenancy.catalogId()),
                        Retention.Store::start))
                .isEqualTo(LaneVector.of(5, 6, 7));
    }

    @Test
    void aRelativeLocationHasNoPath() {
        assertThatExceptionOfType(StoreException.class).isThrownBy(new Location("data/log")::path);
    }

    private static Retention.Store retained(String location, long... start) {
        return new Retention.Store(
                SourceKind.LOG, location, LaneVector.of(start), LaneVector.EMPTY, List.of(), List.of(), List.of());
    }
}
