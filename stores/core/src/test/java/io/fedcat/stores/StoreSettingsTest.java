package io.fedcat.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.core.Opened;
import io.fedcat.stores.location.AllowedLocations;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.location.Tenancy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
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
    void hadoopsNameForABucketGetsItsSettingsUnlessItHasItsOwn() {
        StoreSettings buckets = new StoreSettings(
                Map.of("s3://lake", Map.of("key", "usual"), "s3a://lake/old", Map.of("other", "own")));

        assertThat(buckets.at(new Location("s3a://lake/t"))).isEqualTo(Map.of("key", "usual"));
        assertThat(buckets.at(new Location("s3a://lake/old/t"))).isEqualTo(Map.of("other", "own"));
    }

    @Test
    void aHostThatOnlyBeginsAlikeGetsNoCredentials() {
        assertThat(settings.at(new Location("postgresql://db.example.com/ops"))).isEmpty();
        assertThat(settings.at(new Location("postgresql://db,other/ops"))).isEmpty();
    }

    @Test
    void whatWasOpenedIsOpenedAnewOnceItsOwnSettingsChange(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("stores.json"), "{\"postgresql://a\": {\"password\": \"old\"}}");
        StoreSettings read = StoreSettings.read(file).confinedTo(AllowedLocations.ANY);
        List<Runnable> later = new CopyOnWriteArrayList<>();
        Opened<StringBuilder> opened = new Opened<>(read, store -> store.append("closed"), later::add);
        Function<String, StringBuilder> open = location -> opened.get(
                new Tenancy(
                        new CatalogId(1), TableName.parse("a.b"), 1, "rows", SourceKind.ROWS, new Location(location)),
                tenancy -> new StringBuilder(read.at(tenancy.location()).toString()));
        StringBuilder other = open.apply("postgresql://b/x");
        StringBuilder old = open.apply("postgresql://a/x");
        assertThat(old).contains("old");

        Files.writeString(file, "{\"postgresql://a\": {\"password\": \"new\"}}");

        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(open.apply("postgresql://a/x")).contains("new"));
        assertThat(open.apply("postgresql://b/x")).isSameAs(other);
        assertThat(old).as("a query may still be reading it").doesNotContain("closed");
        later.forEach(Runnable::run);
        assertThat(old).contains("closed");
        assertThat(opened.all()).hasSize(2).noneMatch(store -> store.indexOf("closed") >= 0);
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
