package io.fedcat.stores;

/** Opens the stores of one kind at the locations that it knows. */
public interface StoreProvider<S extends Store> {
    boolean opens(Location location);

    /** Opening writes nothing. Whatever fedcat keeps at a location is created by the first write to it. */
    S open(Tenancy tenancy, StoreSettings settings);

    /**
     * Checks that a location can be used from this process, and writes nothing. It may block for as long as the store's
     * client retries.
     *
     * @throws io.fedcat.stores.error.StoreException that says what is wrong
     */
    void probe(Location location, StoreSettings settings);
}
