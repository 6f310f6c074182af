package io.fedcat.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.client.FedcatClient;
import io.fedcat.model.report.TableList;
import io.fedcat.model.table.TableName;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ListingIT {
    @RegisterExtension
    final Testbed testbed = new Testbed();

    @Test
    void tablesComeInPagesInTheOrderOfTheirNames() {
        FedcatClient client = testbed.client(testbed.cluster(1));
        Stream.of("b.z", "a.y", "ab.x", "b.a", "b.m", "c.a")
                .forEach(name -> Events.create(client, TableName.parse(name), 1));

        assertPage(client.tables(null, null, 3).join(), true, "a.y", "ab.x", "b.a");
        assertPage(client.tables(null, TableName.parse("b.a"), 3).join(), false, "b.m", "b.z", "c.a");
        assertPage(client.tables("a", null, 3).join(), false, "a.y");
        assertPage(client.tables("b", TableName.parse("b.b"), 1).join(), true, "b.m");
        assertPage(client.tables("none", null, 3).join(), false);
    }

    private static void assertPage(TableList page, boolean more, String... names) {
        assertThat(page.tables()).extracting(table -> table.name().toString()).containsExactly(names);
        assertThat(page.more()).isEqualTo(more);
    }
}
