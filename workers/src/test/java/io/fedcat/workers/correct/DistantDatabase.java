package io.fedcat.workers.correct;

import io.fedcat.stores.RowStore;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.location.Tenancy;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ServiceLoader;

/** The row store at {@code distant:PATH} is the local one at that path, but each lookup first runs what a test has set. */
public final class DistantDatabase implements RowStore.Provider {
    static final String PREFIX = "distant:";

    static volatile Runnable beforeLookup = () -> {};

    @Override
    public boolean opens(Location location) {
        return location.text().startsWith(PREFIX);
    }

    @Override
    public RowStore open(Tenancy tenancy, StoreSettings settings) {
        Location local = local(tenancy.location());
        RowStore store = providerOf(local)
                .open(
                        new Tenancy(
                                tenancy.catalogId(),
                                tenancy.table(),
                                tenancy.tableId(),
                                tenancy.source(),
                                tenancy.kind(),
                                local,
                                tenancy.identity()),
                        settings);
        return (RowStore) Proxy.newProxyInstance(
                RowStore.class.getClassLoader(), new Class<?>[] {RowStore.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("findAll")) {
                        beforeLookup.run();
                    }
                    try {
                        return method.invoke(store, arguments);
                    } catch (InvocationTargetException failure) {
                        throw failure.getTargetException();
                    }
                });
    }

    @Override
    public void probe(Location location, StoreSettings settings) {
        providerOf(local(location)).probe(local(location), settings);
    }

    private static Location local(Location distant) {
        return new Location(distant.text().substring(PREFIX.length()));
    }

    private static RowStore.Provider providerOf(Location local) {
        return ServiceLoader.load(RowStore.Provider.class).stream()
                .map(ServiceLoader.Provider::get)
                .filter(provider -> provider.opens(local))
                .findFirst()
                .orElseThrow();
    }
}
