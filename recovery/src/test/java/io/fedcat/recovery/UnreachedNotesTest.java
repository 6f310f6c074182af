package io.fedcat.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.OutOfReachException;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.contract.Fixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store that cannot be asked for its notes is not one that has none. */
class UnreachedNotesTest {
    private final Stores stores = new Stores(StoreSettings.NONE);
    private final Fixture unreached;

    UnreachedNotesTest(@TempDir Path dir) throws IOException {
        Files.createSymbolicLink(dir.resolve("fedcat"), dir.resolve("fedcat"));
        unreached = Fixture.of(SourceKind.FILES, dir.toString());
    }

    @AfterEach
    void close() {
        stores.close();
    }

    @Test
    void aLostTableIsNotTakenToHaveEndedThere() {
        Table table = unreached.table();
        LostLocations locations =
                new LostLocations(stores, table.catalogId(), table.name(), 100, any -> unreached.departed(100));

        assertThatThrownBy(() -> locations.ownAmong(List.of(), unreached.source()))
                .satisfies(failure ->
                        assertThat(OutOfReachException.behind(failure)).isPresent());
    }

    @Test
    void anEarlierDiscardIsNotRuledOut() {
        Table keyless = unreached.drop("id").table();

        assertThatThrownBy(() -> new EarlierDiscards(stores, keyless)).isInstanceOf(OutOfReachException.class);
    }
}
