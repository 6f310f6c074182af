package io.fedcat.cli.table;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.client.Blocking;
import io.fedcat.client.FedcatClient;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.RestoreList;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.CatalogTag;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Location;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.Tenancy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where relative locations went before a restore, which gives a cluster a new id and a new directory. */
public final class FormerStoreDirectories {
    /** A file in a store directory, with a line for each former one. */
    private static final String NOTE = "fedcat-before-restore";

    private FormerStoreDirectories() {}

    /** For a cluster that is restored from a backup in or below the directory that has another's stores. */
    public static void noteIn(Path storeDirectory, Path backup) {
        Optional<Path> former = Stream.iterate(
                        backup.toAbsolutePath().normalize().getParent(), Objects::nonNull, Path::getParent)
                .limit(2)
                .map(around -> around.resolve(storeDirectory.getFileName()))
                .filter(Files::isDirectory)
                .findFirst();
        if (former.isPresent()) {
            try {
                Files.write(
                        Files.createDirectories(storeDirectory).resolve(NOTE),
                        Stream.concat(former.stream(), notedIn(former.get()))
                                .map(Path::toString)
                                .toList());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** The one in which a table of this name had these sources, if a restore has lost that table. */
    static Optional<Path> ofLost(FedcatClient catalog, TableName name, List<SourceSpec> sources, @Nullable Path given) {
        List<SourceSpec> relative = sources.stream()
                .filter(source -> !StoreDirectory.isAbsolute(source.location()))
                .toList();
        CatalogTag tag = Blocking.await(catalog.catalogTag());
        if (relative.isEmpty() || tag.restoredAt() == 0 || isRemembered(catalog, name)) {
            return Optional.empty();
        }
        Stream<Path> formers = given != null
                ? Stream.concat(Stream.of(given), notedIn(given))
                : Blocking.await(catalog.cluster()
                                .restores(null)
                                .exceptionally(mayNotAsk -> new RestoreList(List.of(), List.of(), false, false)))
                        .restores()
                        .stream()
                        .sorted(Comparator.comparingLong(restore -> -restore.version()))
                        .map(restore -> StoreDirectory.usualOf(restore.cluster()));
        try (Stores stores = new Stores()) {
            Predicate<Path> hadTheTable = former -> relative.stream()
                    .filter(source -> Files.isDirectory(former.resolve(source.location())))
                    .map(source -> new Tenancy(
                            tag.id(),
                            name,
                            0,
                            source.name(),
                            source.kind(),
                            new Location(former.resolve(source.location())
                                    .normalize()
                                    .toString())))
                    .anyMatch(tenancy -> wasUsedBefore(tag.restoredAt(), stores, tenancy));
            Optional<Path> found = formers.map(former -> former.toAbsolutePath().normalize())
                    .filter(hadTheTable)
                    .findFirst();
            if (found.isEmpty() && given == null) {
                // Such a place may be one that the table had left, or a living original's. Only the operator knows.
                new Neighbours(catalog, name)
                        .findDirectory(former ->
                                relative.stream().allMatch(source -> isOwnOrAbsent(former.resolve(source.location())))
                                        && hadTheTable.test(former))
                        .ifPresent(former -> {
                            throw ExitCode.REFUSED.failure(
                                    "expected a --store-dir, since a table %s that the restore has lost had stores in %s. Name that directory to find its rows, or else another"
                                            .formatted(name, former));
                        });
            }
            return found;
        }
    }

    private static boolean wasUsedBefore(long restoredAt, Stores stores, Tenancy tenancy) {
        if (tenancy.kind() != SourceKind.LOG) {
            return stores.namePlates(tenancy).all().values().stream().anyMatch(plate -> plate.tableId() < restoredAt);
        }
        Retention.Departed log = new Retention.Departed(
                0, 0, 0, tenancy.source(), SourceKind.LOG, tenancy.location().text());
        return ((LogStore) stores.open(tenancy.catalogId(), tenancy.table(), log))
                .holds()
                .wasHeldBefore(restoredAt, tenancy.table());
    }

    /** Another user could make a directory look like a lost table's, to be sent the new one's rows. */
    private static boolean isOwnOrAbsent(Path store) {
        try {
            return Files.getOwner(store, LinkOption.NOFOLLOW_LINKS).getName().equals(System.getProperty("user.name"));
        } catch (IOException e) {
            return e instanceof NoSuchFileException;
        }
    }

    /** A table that was dropped must not get the rows of its log back. */
    private static boolean isRemembered(FedcatClient catalog, TableName name) {
        try {
            Retention retention = Blocking.await(catalog.retention(name));
            return !retention.stores().isEmpty() || !retention.departed().isEmpty();
        } catch (CatalogException e) {
            return e.code() != ErrorCode.UNKNOWN_TABLE;
        }
    }

    private static Stream<Path> notedIn(Path storeDirectory) {
        Path note = storeDirectory.resolve(NOTE);
        try {
            return Files.exists(note) ? Files.readAllLines(note).stream().map(Path::of) : Stream.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
