package io.fedcat.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.catalog.access.Rights;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.report.TableList;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeListingTest {
    private static final int TABLES = 2000;
    private static final int PAGE = 20;

    private final Fixture f = new Fixture();

    /** Few changes are found through the trie, and many by going through the names. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 50, 120, 900})
    void thePagesHaveEachChangedTableOnceAndInOrderAlsoAfterALoad(int changes) throws IOException {
        for (int first = 0; first < TABLES; first += 500) {
            f.save(IntStream.range(first, first + 500)
                    .mapToObj(i -> Fixture.create(name(i), 1))
                    .toArray(Change[]::new));
        }
        PartsInMemory disk = new PartsInMemory();
        disk.write(f.catalog);
        long version = f.catalog.version();
        SortedSet<TableName> changed = new TreeSet<>();
        new Random(changes).ints(0, TABLES).distinct().limit(changes).forEach(i -> {
            long schemaId = requireNonNull(f.catalog.find(name(i))).schema().id();
            f.save(new Alter(name(i), schemaId, List.of(Fixture.add("more"))));
            changed.add(name(i));
        });
        disk.write(f.catalog);

        for (Catalog catalog : List.of(f.catalog, disk.read().catalog())) {
            assertThat(allPages(catalog, version, null)).containsExactlyElementsOf(changed);
            assertThat(allPages(catalog, version, "n1"))
                    .containsExactlyElementsOf(changed.stream()
                            .filter(name -> name.namespace().equals("n1"))
                            .toList());
        }
    }

    private static List<TableName> allPages(Catalog catalog, long version, @Nullable String namespace) {
        List<TableName> names = new ArrayList<>();
        for (boolean more = true; more; ) {
            TableName after = names.isEmpty() ? null : names.get(names.size() - 1);
            TableList page = catalog.tablesChangedAfter(version, namespace, after, PAGE, Rights.OF_ANYONE);
            assertThat(catalog.tablesDefinedAfter(version, namespace, after, PAGE, Rights.OF_ANYONE)
                            .tables())
                    .isEqualTo(page.tables());
            page.tables().forEach(entry -> names.add(entry.name()));
            more = page.more();
        }
        return names;
    }

    private static TableName name(int number) {
        return new TableName("n" + number % 3, "t" + number);
    }
}
