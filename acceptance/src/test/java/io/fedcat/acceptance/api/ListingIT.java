package io.fedcat.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.client.FedcatClient;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.report.TableList;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.stream.IntStream;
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

    @Test
    void namespacesAreListedAcrossPages() {
        FedcatClient client = testbed.client(testbed.cluster(1));
        List<String> namespaces =
                IntStream.range(1000, 2100).mapToObj(i -> "n" + i).toList();
        List<ColumnSpec> columns = List.of(new ColumnSpec("id", ColumnType.parse("long"), true));
        for (int from = 0; from < namespaces.size(); from += 100) {
            Change[] creations = namespaces.subList(from, from + 100).stream()
                    .flatMap(namespace -> Stream.of("a", "z".repeat(128)).map(name -> new TableName(namespace, name)))
                    .map(name -> new CreateTable(name, columns, List.of(SourceSpec.log("log", "/log", 1))))
                    .toArray(Change[]::new);
            client.submit(Commit.of("maker", creations)).join().orThrow();
        }

        assertThat(client.namespaces().join()).isEqualTo(namespaces);
    }

    private static void assertPage(TableList page, boolean more, String... names) {
        assertThat(page.tables()).extracting(table -> table.name().toString()).containsExactly(names);
        assertThat(page.more()).isEqualTo(more);
    }
}
