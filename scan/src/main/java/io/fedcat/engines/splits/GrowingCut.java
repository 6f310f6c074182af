package io.fedcat.engines.splits;

import static java.util.Objects.requireNonNull;

import io.fedcat.client.FedcatClient;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one cut of a query whose engine names its tables one at a time.
 *
 * <p>Each further table replaces the cut with a newer one of all the tables so far, which costs the catalog no write. If
 * that would change a schema that the engine has planned against, or bounds that it is scanning, the cut keeps its
 * version and grows under a named pin.
 */
public final class GrowingCut implements AutoCloseable {
    private final FedcatClient client;
    private @Nullable HeldCut held;
    private boolean scanning;

    public GrowingCut(FedcatClient client) {
        this.client = client;
    }

    /** A table to plan against. Its schema and sources will stay, but its bounds may still move. */
    public synchronized Table plan(TableName name) {
        if (held == null) {
            held = CutSource.newest(client).take(List.of(name));
        } else if (namesIn(held.cut()).noneMatch(name::equals)) {
            HeldCut smaller = held;
            held = grow(smaller.cut(), name);
            smaller.close();
        }
        return held.cut().table(name);
    }

    /** A table that was planned, with its final bounds. */
    public synchronized Table scan(TableName name) {
        scanning = true;
        return requireNonNull(held).cut().table(name);
    }

    @Override
    public synchronized void close() {
        if (held != null) {
            held.close();
        }
    }

    private HeldCut grow(Cut planned, TableName added) {
        List<TableName> tables =
                Stream.concat(namesIn(planned), Stream.of(added)).toList();
        Optional<HeldCut> newer = scanning ? Optional.empty() : newestIfAlike(planned, tables);
        return newer.orElseGet(() -> CutSource.at(client, planned.version()).take(tables));
    }

    private Optional<HeldCut> newestIfAlike(Cut planned, List<TableName> tables) {
        try {
            HeldCut newest = CutSource.newest(client).take(tables);
            if (planned.tables().stream()
                    .allMatch(table -> table.schema().id()
                            == newest.cut().table(table.name()).schema().id())) {
                return Optional.of(newest);
            }
            newest.close();
        } catch (CatalogException e) {
            // The unknown table may be a planned one that has just been dropped.
            if (e.code() != ErrorCode.UNKNOWN_TABLE) {
                throw e;
            }
        }
        return Optional.empty();
    }

    private static Stream<TableName> namesIn(Cut cut) {
        return cut.tables().stream().map(Table::name);
    }
}
