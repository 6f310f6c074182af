package io.fedcat.stores;

/** Opens the stores of one kind at the locations that it knows. */
public interface StoreProvider<S extends Store> {
    boolean opens(Location location);

    /** Opening writes nothing. Whatever fedcat keeps at a location is created by the first write to it. */
    S open(Tenancy tenancy, StoreSettings settings);
}
