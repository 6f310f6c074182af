package io.fedcat.stores.core;

import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.location.Location;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Checks that fedcat writes inside no Iceberg table. Routine maintenance, such as {@code remove_orphan_files}, deletes
 * every file under a table's locations that the table does not list.
 */
public final class OwnLocations {
    /** A mover asks before every hand-off, and a check on an object store takes several requests. */
    private static final Duration TRUST_FOR = Duration.ofSeconds(10);

    private final Function<Location, Optional<FileStore.Provider>> providers;
    private final StoreSettings settings;

    /** When each last passed, by {@link System#nanoTime}. */
    private final Map<Checked, Long> passed = new ConcurrentHashMap<>();

    private record Checked(String location, List<Source> attached) {}

    public OwnLocations(Function<Location, Optional<FileStore.Provider>> providers, StoreSettings settings) {
        this.providers = providers;
        this.settings = settings;
    }

    /** Checks a source of a table. Somebody may create an Iceberg table above it at any time, so no answer is trusted for long. */
    public void require(Table table, Source source) {
        requireAllowed(table, source);
        long now = System.nanoTime();
        passed.values().removeIf(at -> now - at > TRUST_FOR.toNanos());
        Checked checked = new Checked(source.location(), attachedTo(table));
        if (!source.showsAttachedTable() && !passed.containsKey(checked)) {
            requireOutside(source.name(), source.kind(), source.location(), maintainedByOwners(table));
            if (!new Location(source.location()).isLocal()
                    || !checked.attached().isEmpty()) {
                passed.put(checked, now);
            }
        }
    }

    /**
     * Checks a location that fedcat is to write to, as far as its store can be reached.
     *
     * @param maintained locations that are known to belong to Iceberg tables. Others are looked for above the location.
     * @throws StoreException if it is inside any of them
     */
    public void require(String source, SourceKind kind, String location, List<String> maintained) {
        try {
            requireOutside(source, kind, location, maintained);
        } catch (OutOfReachException leftToTheMover) {
            // Whoever defines a table need not be able to reach its stores.
        }
    }

    private void requireOutside(String source, SourceKind kind, String location, List<String> maintained) {
        Location own = new Location(location);
        if (kind != SourceKind.FILES && !own.isLocal()) {
            return;
        }
        Optional<String> around = maintained.stream()
                .filter(other -> own.isWithin(new Location(other)))
                .findFirst()
                .or(() -> providers.apply(own).flatMap(provider -> provider.tableAround(own, settings)));
        if (around.isPresent()) {
            throw new StoreException(
                    ("expected '%s' to have a location of its own; found %s, which is within %s. That belongs to an"
                                    + " Iceberg table, whose remove_orphan_files would delete fedcat's rows. Choose a location outside it")
                            .formatted(source, location, around.get()));
        }
    }

    /** The locations of the Iceberg tables that are attached to a table. */
    public List<String> maintainedByOwners(Table table) {
        return attachedTo(table).stream()
                .flatMap(source -> {
                    requireAllowed(table, source);
                    Location location = new Location(source.location());
                    return providers.apply(location).stream()
                            .flatMap(provider -> provider
                                    .maintainedLocations(
                                            location,
                                            Objects.requireNonNull(
                                                    source.files().snapshot()),
                                            settings)
                                    .stream());
                })
                .toList();
    }

    /** These checks list and read files without opening a store. */
    private void requireAllowed(Table table, Source source) {
        settings.locations().require(table.name(), source.name(), source.location());
    }

    private static List<Source> attachedTo(Table table) {
        return table.sources().stream().filter(Source::showsAttachedTable).toList();
    }
}
