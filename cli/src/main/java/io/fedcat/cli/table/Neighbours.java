package io.fedcat.cli.table;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.client.Blocking;
import io.fedcat.client.FedcatClient;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.TableList;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.location.Location;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One search of the directories above the local stores of a restored catalog's tables, for those of a table that it has lost. */
final class Neighbours {
    /** Each costs a cut, whenever a table with relative locations is created. */
    private static final int MOST = 10_000;

    private static final int AT_ONCE = 32;
    private static final Set<ErrorCode> UNSEEN = Set.of(ErrorCode.FORBIDDEN, ErrorCode.UNKNOWN_TABLE);

    private final FedcatClient catalog;
    private final TableName name;
    private final Set<TableName> tables = new HashSet<>();
    private final Set<Path> directories = new HashSet<>();

    Neighbours(FedcatClient catalog, TableName name) {
        this.catalog = catalog;
        this.name = name;
    }

    /** It begins with the table's own namespace, and fails rather than leave out a table that the caller may see. */
    Optional<Path> findDirectory(Predicate<Path> wanted) {
        return findIn(name.namespace(), wanted).or(() -> findIn(null, wanted));
    }

    private Optional<Path> findIn(@Nullable String namespace, Predicate<Path> wanted) {
        Optional<Path> found = Optional.empty();
        Optional<TableList> page = ifSeen(catalog.tables(namespace, null, AT_ONCE));
        while (page.isPresent()) {
            List<TableName> names =
                    page.get().tables().stream().map(TableList.Entry::name).toList();
            found = around(names).filter(wanted).findFirst();
            if (found.isPresent() || !page.get().more() || names.isEmpty()) {
                break;
            }
            if (tables.size() >= MOST) {
                throw ExitCode.REFUSED.failure(
                        "expected a --store-dir, since the restore may have lost a table %s, and the catalog has over %s tables beside which to look for its stores"
                                .formatted(name, MOST));
            }
            page = ifSeen(catalog.tables(namespace, names.get(names.size() - 1), AT_ONCE));
        }
        return found;
    }

    private Stream<Path> around(List<TableName> names) {
        return names.stream().filter(tables::add).map(catalog::cut).toList().stream()
                .flatMap(cut -> ifSeen(cut).stream())
                .flatMap(cut -> cut.table().sources().stream())
                .map(source -> new Location(source.location()))
                .filter(Location::isLocal)
                .flatMap(location -> Stream.iterate(location.path().getParent(), Objects::nonNull, Path::getParent))
                .filter(directories::add);
    }

    private static <T> Optional<T> ifSeen(CompletableFuture<T> reply) {
        try {
            return Optional.of(Blocking.await(reply));
        } catch (CatalogException e) {
            if (!UNSEEN.contains(e.code())) {
                throw e;
            }
            return Optional.empty();
        }
    }
}
