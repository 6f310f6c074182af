package io.fedcat.cli.table;

import static io.fedcat.client.Blocking.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.model.request.ForgetDeparture;
import io.fedcat.model.retention.Retention.Departed;
import io.fedcat.model.table.TableName;
import io.fedcat.recovery.restore.Cuts;
import java.util.List;

/** The way out for a table whose collector fails on a store that was retired before it was freed. */
final class DepartedSources {
    record GivenUp(TableName table, List<Departed> givenUp) {}

    private DepartedSources() {}

    /** Gives up the departed sources of a name, and returns them. It does nothing if the table has such a source now. */
    static List<Departed> giveUp(FedcatClient catalog, TableName name, String source) {
        if (Cuts.tableUnlessDropped(catalog, name)
                .flatMap(table -> table.find(source))
                .isPresent()) {
            return List.of();
        }
        List<Departed> named = await(catalog.retention(name)).departed().stream()
                .filter(departed -> departed.source().equals(source))
                .toList();
        named.forEach(departed -> await(catalog.submit(new ForgetDeparture(name, departed.version(), source)))
                .orThrow());
        return named;
    }
}
