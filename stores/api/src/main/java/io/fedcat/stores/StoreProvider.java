package io.fedcat.stores;

import io.fedcat.stores.location.Location;
import io.fedcat.stores.location.StoreMarker;
import io.fedcat.stores.location.Tenancy;
import java.io.IOException;
import java.util.Optional;

/** Opens the stores of one kind at the locations that it knows. */
public interface StoreProvider<S extends Store> {
    boolean opens(Location location);

    /** Loads the native libraries that these stores use. See {@code NativeLibraries}. */
    default void loadLibraries() throws Exception {}

    /** Runs the code that these stores' first use would wait for. It sends no request, and writes no file. */
    default void warmUp() throws IOException {}

    /** Opening writes nothing. Whatever fedcat keeps at a location is created by the first write to it. */
    S open(Tenancy tenancy, StoreSettings settings);

    /**
     * Checks that a location can be used from this process, and writes nothing. It may block for as long as the store's
     * client retries.
     *
     * @throws io.fedcat.data.error.StoreException that says what is wrong
     */
    void probe(Location location, StoreSettings settings);

    /**
     * Gives the store at a location something to be recognized by before its first write, durably, unless it has that already: a
     * log its identity, and any other store a {@link StoreMarker}.
     *
     * @return the identity or the marker's UUID; empty if the store cannot be given one
     */
    default Optional<String> mark(Location location, StoreSettings settings) {
        return Optional.empty();
    }

    /**
     * Looks for the marker that {@link #mark} left in a row or file store.
     *
     * @throws io.fedcat.data.error.MissingDataException if it is not there
     */
    default void requireMarker(Location location, StoreMarker marker, StoreSettings settings) {}
}
