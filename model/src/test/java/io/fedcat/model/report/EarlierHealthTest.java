package io.fedcat.model.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.Json;
import io.fedcat.model.table.TableName;
import java.util.List;
import org.junit.jupiter.api.Test;

class EarlierHealthTest {
    @Test
    void aClientOfLevel17GetsOnlyStatusesThatItKnows() {
        for (TableHealth.Status status : TableHealth.Status.values()) {
            TableHealth health = new TableHealth(TableName.parse("a.b"), status, null, List.of(), List.of("coupon"), 0);
            HealthList list = new HealthList(List.of(health), false);
            Activity activity = new Activity(0, List.of(), List.of(), health);

            assertThat(list.readableBy(FormatLevel.LEVEL_18)).isEqualTo(list);
            for (Object reply :
                    List.of(list.readableBy(FormatLevel.LEVEL_17), activity.readableBy(FormatLevel.LEVEL_17))) {
                assertThat(new String(Json.write(reply), UTF_8))
                        .containsPattern("\"(failing|unattended|stale|late|paused|unmonitored|healthy)\"")
                        .contains("coupon");
            }
        }
    }
}
