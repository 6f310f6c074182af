package io.fedcat.stores.location;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.Stores;
import org.junit.jupiter.api.Test;

class LocationTest {
    private static final String ENCODING_OF_PATHS = "sun.jnu.encoding";

    @Test
    void aPathThatTheLocaleWouldSpellOtherwiseIsRefused() {
        String usual = System.setProperty(ENCODING_OF_PATHS, "ISO-8859-1");
        try {
            assertThatThrownBy(() -> new Location("/data/Zürich").path()).hasMessageContaining("LC_ALL=C.UTF-8");
            assertThatThrownBy(() -> Stores.probe(SourceKind.FILES, "file:/data/Zürich"))
                    .hasMessageContaining("LC_ALL=C.UTF-8");
            assertThat(new Location("/data/Zurich").path()).hasToString("/data/Zurich");
        } finally {
            System.setProperty(ENCODING_OF_PATHS, usual);
        }
    }
}
