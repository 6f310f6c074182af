package io.fedcat.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreSettingsTest {
    private final StoreSettings settings = new StoreSettings(Map.of(
            "postgresql://db", Map.of("user", "all", "password", "secret"),
            "postgresql://db/ops", Map.of("user", "ops")));

    @Test
    void aLongerPrefixWins() {
        assertThat(settings.at(new Location("postgresql://db/ops?a=b")))
                .isEqualTo(Map.of("user", "ops", "password", "secret"));
        assertThat(settings.at(new Location("postgresql://db/ops2"))).containsEntry("user", "all");
    }

    @Test
    void aHostThatOnlyBeginsAlikeGetsNoCredentials() {
        assertThat(settings.at(new Location("postgresql://db.example.com/ops"))).isEmpty();
        assertThat(settings.at(new Location("postgresql://db,other/ops"))).isEmpty();
    }

    @Test
    void aMistakeInTheFileDoesNotShowItsText(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("stores.json"), "{\"kafka://a\":\n {\"password\": hunter2}}");

        assertThatThrownBy(() -> StoreSettings.read(file))
                .hasMessageContaining("line 2")
                .hasMessageNotContaining("hunter2")
                .hasNoCause();
    }
}
