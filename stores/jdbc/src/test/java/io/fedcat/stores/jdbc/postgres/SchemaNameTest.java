package io.fedcat.stores.jdbc.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.Limits;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.location.Tenancy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SchemaNameTest {
    @Test
    void namesAreDistinctAndFitPostgresIdentifiers() {
        List<String> names = new ArrayList<>();
        for (CatalogId catalog : List.of(CatalogId.random(), CatalogId.random())) {
            for (long tableId : List.of(1L, 1_800_000_000_000_000L, Long.MAX_VALUE)) {
                for (int length = 1; length <= 128; length++) {
                    Tenancy tenancy = new Tenancy(
                            catalog,
                            TableName.parse("a.b"),
                            tableId,
                            "s".repeat(length),
                            SourceKind.ROWS,
                            new Location("postgresql://localhost/db"));
                    names.add(PostgresDatabase.schemaPrefix(tenancy) + (Limits.LANES_PER_SOURCE - 1));
                }
            }
        }

        assertThat(names).doesNotHaveDuplicates().allMatch(name -> name.length() <= 63);
    }
}
