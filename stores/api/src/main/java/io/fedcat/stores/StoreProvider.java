package io.fedcat.stores;

/** Opens the stores of one kind at the locations that it knows. */
public interface StoreProvider<S extends Store> {
    boolean opens(Location location);

    /** Opening writes nothing. A store that does not exist yet is created by the first write to it. */
    S open(Tenancy tenancy);
}
