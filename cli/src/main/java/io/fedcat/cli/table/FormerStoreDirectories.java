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
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.NamePlates;
import io.fedcat.stores.Stores;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.location.Tenancy;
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
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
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
        CatalogTag tag = Blocking.await(catalog.catalogTag());
        if (tag.restoredAt() == 0) {
            return Optional.empty();
        }
        long newest = newestRemembered(catalog, name);
        if (newest >= tag.restoredAt()) {
            return Optional.empty();
        }
        // A table that was dropped must not get the rows of its log back.
        BiPredicate<Stores, Tenancy> hadTheTable = (stores, tenancy) -> tenancy.kind() == SourceKind.LOG
                ? newest == 0 && wasHeldBefore(tag.restoredAt(), stores, tenancy)
                : stores.namePlates(tenancy).all().values().stream()
                        .anyMatch(plate -> newest < plate.tableId() && plate.tableId() < tag.restoredAt());
        return find(catalog, name, sources, given, hadTheTable);
    }

    /** The one in which this table, or a lost one of its name, had this source, if a restore has lost its attachment. */
    static Optional<Path> ofLostSource(FedcatClient catalog, TableName name, SourceSpec source, @Nullable Path given) {
        long restoredAt = Blocking.await(catalog.catalogTag()).restoredAt();
        if (restoredAt == 0 || StoreDirectory.isAbsolute(source.location())) {
            return Optional.empty();
        }
        Table table = Blocking.await(catalog.cut(name)).table();
        BiPredicate<Stores, Tenancy> hadTheSource = (stores, tenancy) -> tenancy.kind() == SourceKind.LOG
                ? isForgotten(catalog, tenancy) && wasHeldBefore(restoredAt, stores, tenancy)
                : Stream.concat(
                                Stream.of(table.id()),
                                stores.namePlatesAround(table).values().stream().map(NamePlates.Plate::tableId))
                        .anyMatch(id -> id < restoredAt && hasDirectory(tenancy, id));
        return find(catalog, name, List.of(source), given, hadTheSource);
    }

    private static Optional<Path> find(
            FedcatClient catalog,
            TableName name,
            List<SourceSpec> sources,
            @Nullable Path given,
            BiPredicate<Stores, Tenancy> wasUsed) {
        List<SourceSpec> relative = sources.stream()
                .filter(source -> !StoreDirectory.isAbsolute(source.location()))
                .toList();
        if (relative.isEmpty()) {
            return Optional.empty();
        }
        CatalogTag tag = Blocking.await(catalog.catalogTag());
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
                    .anyMatch(tenancy -> wasUsed.test(stores, tenancy));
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
                                    "expected a --store-dir, since %s had stores in %s that the restore has lost. Name that directory to find their rows, or else another"
                                            .formatted(name, former));
                        });
            }
            return found;
        }
    }

    /** Whether a row store or file store has the directory of a table's source, which is at most one level down. */
    private static boolean hasDirectory(Tenancy place, long tableId) {
        String name = new Tenancy(
                        place.catalogId(), place.table(), tableId, place.source(), place.kind(), place.location())
                .directoryName();
        Path store = place.location().path();
        try (Stream<Path> below = Files.list(store)) {
            return Stream.concat(Stream.of(store), below).anyMatch(parent -> Files.isDirectory(parent.resolve(name)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean wasHeldBefore(long restoredAt, Stores stores, Tenancy tenancy) {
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

    /** A log that was detached must not give its rows again. */
    private static boolean isForgotten(FedcatClient catalog, Tenancy log) {
        return Blocking.await(catalog.retention(log.table())
                .thenApply(retention -> Stream.concat(
                                retention.stores().stream().map(Retention.Store::location),
                                retention.departed().stream().map(Retention.Departed::location))
                        .noneMatch(log.location().text()::equals))
                .exceptionally(mayNotAsk -> false));
    }

    /** The highest id among the tables of this name that the catalog remembers, or 0. */
    private static long newestRemembered(FedcatClient catalog, TableName name) {
        try {
            Retention retention = Blocking.await(catalog.retention(name));
            return LongStream.concat(
                            retention.stores().stream().mapToLong(Retention.Store::tableId),
                            retention.departed().stream().mapToLong(Retention.Departed::tableId))
                    .max()
                    .orElse(0);
        } catch (CatalogException e) {
            return e.code() == ErrorCode.UNKNOWN_TABLE ? 0 : Long.MAX_VALUE;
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
