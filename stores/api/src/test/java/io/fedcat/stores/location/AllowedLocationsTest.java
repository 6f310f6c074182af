package io.fedcat.stores.location;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AllowedLocationsTest {
    private static final TableName TABLE = TableName.parse("fin.pay");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            /lake/{namespace}                  | /lake/fin                                         | true
            /lake/{namespace}/                 | file:///lake/fin/log/                             | true
            /lake/{namespace}                  | /lake/finance/log                                 | false
            /lake/{namespace}                  | /lake/fin/../finance                              | false
            /lake/{namespace}                  | /lake/fin/a\\b                                    | false
            /lake/{namespace}                  | /lake/fin?trim=false                              | false
            /lake/{namespace}/{table}          | /lake/fin/pay/log                                 | true
            /lake/{namespace}/{table}          | /lake/fin/payroll/log                             | false
            /100%/{namespace}                  | /100%/fin/log                                     | true
            /lake/{namespace}/.*               | /lake/fin/../finance                              | false
            s3://lake/{namespace}              | s3a://lake/fin/files                              | true
            s3://lake/{namespace}              | s3://lake/fin/%2e%2e/finance                      | false
            kafka://b:1/{namespace}.*          | kafka://b:1/fin.pay?gaps=ignore&retention=accept  | true
            kafka://b:1/{namespace}.*          | kafka://b:1/finance.pay                           | false
            kafka://b:1/{namespace}.*          | kafka://b:1,other:1/fin.pay                       | false
            kafka://b:1/{namespace}.*          | kafka://b:1/fin.pay?trim=false&trim=true          | false
            kafka://b:1/{namespace}.*?trim=true | kafka://b:1/fin.pay?trim=true                    | true
            kafka://b:1/{namespace}?trim=true  | kafka://b:1/fin                                   | true
            fin=kafka://b:1/billing.{table}    | kafka://b:1/billing.pay                           | true
            finance=kafka://b:1/billing        | kafka://b:1/billing                               | false
            fin.payroll=*                      | /anywhere                                         | false
            *                                  | kafka://b:1/any?trim=true                         | true
            """)
    void anEntryAllowsOnlyItsOwnPlace(String entry, String location, boolean allowed) {
        assertThat(AllowedLocations.of(List.of(entry)).allows(TABLE, location)).isEqualTo(allowed);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/lake/{table}",
                "/lake/{namespace}*",
                "/lake/{namespace}_{table}",
                "/lake/{tenant}",
                "/lake/*/log",
                "lake/{namespace}",
                "kafka://b:1/topic?gaps=ignore"
            })
    void anEntryThatIsUnclearOrJoinsTenantsIsRefused(String entry) {
        assertThatThrownBy(() -> AllowedLocations.of(List.of(entry))).hasMessageContaining(entry);
    }

    @ParameterizedTest
    @ValueSource(strings = {"file:/old/day=1%2F2/", "s3a://other/t", "kafka://b:1/t?retention=accept&trim=true"})
    void aRefusalNamesTheEntryThatAllowsOnlyThatTable(String location) {
        String entry = LocationEntry.textFor(TABLE, location);
        assertThatThrownBy(() -> AllowedLocations.of(List.of()).require(TABLE, "log", location))
                .isInstanceOf(StoreException.class)
                .hasMessageContaining("'" + entry + "'");

        AllowedLocations added = AllowedLocations.of(List.of(entry));
        assertThat(added.allows(TABLE, location)).isTrue();
        assertThat(added.allows(TableName.parse("fin.other"), location)).isFalse();
    }

    @Test
    void onlyASecuredCatalogNeedsAList() {
        assertThat(AllowedLocations.requiredFrom(Map.of(), false).allowsEverything())
                .isTrue();
        assertThatThrownBy(() -> AllowedLocations.requiredFrom(Map.of(AllowedLocations.VARIABLE, " "), true))
                .hasMessageContaining("expected a list of locations");
    }

    @Test
    void theShellsFileCountsOnlyForASecuredCatalog(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("locations"), "/lake/{namespace}\n\n");
        Map<String, String> shell = new HashMap<>(Map.of(AllowedLocations.FILE_VARIABLE, file.toString()));
        assertThat(AllowedLocations.requiredFrom(shell, true).lines()).containsExactly("/lake/{namespace}");
        assertThat(AllowedLocations.from(shell, false)).isEmpty();

        Files.delete(file);
        assertThatThrownBy(() -> AllowedLocations.from(shell, true)).hasMessageContaining("could not read");

        shell.put(AllowedLocations.VARIABLE, "/other");
        assertThat(AllowedLocations.requiredFrom(shell, true).lines()).containsExactly("/other");
    }
}
