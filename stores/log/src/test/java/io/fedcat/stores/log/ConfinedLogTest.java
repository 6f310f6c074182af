package io.fedcat.stores.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.stores.location.AllowedLocations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shared process opens logs for the namespace {@code test}, whose tenant may write only in its own directory. */
class ConfinedLogTest {
    private Path lake;
    private Stores stores;

    @BeforeEach
    void confine(@TempDir Path directory) {
        lake = directory;
        stores = new Stores(StoreSettings.NONE.confinedTo(AllowedLocations.of(List.of(lake + "/{namespace}"))));
    }

    @AfterEach
    void close() {
        stores.close();
    }

    @Test
    void anotherTenantsLogIsNotOpened() {
        open("test/log").join(1, 1);

        assertThatThrownBy(() -> open("finance/log"))
                .isInstanceOf(StoreException.class)
                .hasMessageContaining("'test.events=" + lake + "/finance/log'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "identity", "lane-0", "lane-0/0000000000000000000.segment", "holds", "writers"})
    void noLinkIntoAnotherTenantsLogIsFollowed(String name) throws IOException {
        try (Stores theirs = new Stores(StoreSettings.NONE)) {
            Fixture table = Fixture.of(SourceKind.LOG, lake + "/finance/log");
            use(theirs.log(table.table(), table.source()));
        }
        Path link = lake.resolve("test/log").resolve(name);
        Files.createDirectories(link.resolve("..").normalize());
        Files.createSymbolicLink(link, lake.resolve("finance/log").resolve(name));
        use(open("test/sound"));

        assertThatThrownBy(() -> use(open("test/log")))
                .isInstanceOf(StoreException.class)
                .hasMessageContaining(link + "; found a link");
    }

    @Test
    void anIdentityThatIsNoUuidIsNotShown() throws IOException {
        Files.writeString(Files.createDirectories(lake.resolve("test/log")).resolve("identity"), "a-secret");

        assertThatThrownBy(() -> new IdentityFile(lake.resolve("test/log")).read())
                .hasMessageContaining("expected a UUID")
                .hasMessageNotContaining("a-secret");
    }

    @Test
    void aDirectoryAmongTheHoldsIsIgnored() throws IOException {
        Files.createDirectories(lake.resolve("test/log/holds/planted.json"));

        use(open("test/log"));
    }

    private static void use(LogStore log) {
        log.join(1, 1);
        log.append(0, List.of("{}".getBytes(UTF_8)));
        log.open(UUID.randomUUID()).close();
        log.check(LaneBounds.NONE);
    }

    private LogStore open(String place) {
        Fixture table = Fixture.of(SourceKind.LOG, lake.resolve(place).toString());
        return stores.log(table.table(), table.source());
    }
}
