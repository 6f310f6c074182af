package io.fedcat.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.catalog.access.Rights;
import io.fedcat.catalog.tables.Tables;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Identity;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.request.ChangeAccess;
import io.fedcat.model.table.TableName;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ReadableTablesTest {
    private static final List<String> NAMESPACES = List.of("A", "a", "a_b", "ab", "b");
    private static final List<String> NAMES = List.of("T", "t", "t2", "u");

    @Property(tries = 40)
    void aListingHasWhatAFilterOfAllNamesWouldHave(@ForAll long seed) {
        Random random = new Random(seed);
        Fixture f = new Fixture();
        List<TableName> possible = NAMESPACES.stream()
                .flatMap(namespace -> NAMES.stream().map(name -> new TableName(namespace, name)))
                .toList();
        possible.stream().filter(name -> random.nextInt(3) > 0).forEach(name -> f.save(Fixture.create(name, 1)));
        Stream.concat(NAMESPACES.stream(), possible.stream().map(TableName::toString))
                .filter(scope -> random.nextInt(4) == 0)
                .forEach(scope -> f.submit(ChangeAccess.addGrants(new Grant(
                                random.nextBoolean() ? "ana" : "group:analysts",
                                random.nextBoolean() ? Privilege.READ : Privilege.WRITE,
                                new Scope(scope))))
                        .orThrow());
        for (int more = random.nextInt(4) == 0 ? 1001 : 0; more > 0; more--) {
            f.submit(ChangeAccess.addGrants(new Grant("ana", Privilege.READ, new Scope("elsewhere.t" + more))))
                    .orThrow();
        }
        Rights ana = f.catalog.access().rightsOf(new Identity("ana", List.of("analysts"), ""));
        Tables tables = f.catalog.state().tables();
        ReadableTables readable = new ReadableTables(tables, ana);

        for (TableName after :
                Stream.concat(Stream.of((TableName) null), possible.stream()).toList()) {
            for (String namespace :
                    Stream.concat(Stream.of((String) null), NAMESPACES.stream()).toList()) {
                assertThat(readable.list(namespace, after))
                        .containsExactlyElementsOf(tables.list(namespace, after)
                                .filter(name -> ana.has(Privilege.READ, name))
                                .toList());
            }
            Set<String> seen = new HashSet<>();
            assertThat(readable.onePerNamespace(after))
                    .containsExactlyElementsOf(
                            tables.list(null, after).filter(name -> ana.has(Privilege.READ, name)).toList().stream()
                                    .filter(name ->
                                            after == null || !name.namespace().equals(after.namespace()))
                                    .filter(name -> seen.add(name.namespace()))
                                    .toList());
        }
    }
}
