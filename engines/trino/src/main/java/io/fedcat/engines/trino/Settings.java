package io.fedcat.engines.trino;

import static java.util.Objects.requireNonNull;

import io.fedcat.client.ClientOptions;
import io.fedcat.client.Credentials;
import io.fedcat.client.FedcatClient;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.location.AllowedLocations;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The properties of one of Trino's catalogs. Files that are not named come from the usual environment variables. */
record Settings(Map<String, String> properties) {
    private static final String URL = "fedcat.url";
    private static final String CA_FILE = "fedcat.ca-file";
    private static final String CREDENTIAL_FILE = "fedcat.credential-file";
    private static final String STORES_FILE = "fedcat.stores-file";

    // With "allow", a float of -0.0 can be read. It is off because Trino then loses rows in joins and IN lists on that
    // column. Turn it on if no query uses it so. See journal/bugs/queries/trino-lost-rows-of-a-join-on-floats.md.
    private static final String NEGATIVE_ZERO = "fedcat.negative-zero";

    private static final List<String> KNOWN = List.of(URL, CA_FILE, CREDENTIAL_FILE, STORES_FILE, NEGATIVE_ZERO);

    Settings {
        if (!properties.containsKey(URL) || !KNOWN.containsAll(properties.keySet())) {
            throw new TrinoException(
                    StandardErrorCode.CONFIGURATION_INVALID,
                    "expected %s, and no properties but %s; found %s".formatted(URL, KNOWN, properties.keySet()));
        }
    }

    FedcatClient connect() {
        Credentials inherited = Credentials.fromEnvironment();
        Credentials trusting = file(CA_FILE).map(inherited::trusting).orElse(inherited);
        Credentials showing = file(CREDENTIAL_FILE).map(trusting::showingFile).orElse(trusting);
        return FedcatClient.connect(catalog().withCredentials(showing));
    }

    boolean allowsNegativeZero() {
        return "allow".equals(properties.get(NEGATIVE_ZERO));
    }

    Stores openStores() {
        StoreSettings settings = file(STORES_FILE).map(StoreSettings::read).orElseGet(StoreSettings::ofThisProcess);
        return new Stores(settings.confinedTo(
                AllowedLocations.requiredFrom(System.getenv(), catalog().isSecured())));
    }

    private ClientOptions catalog() {
        return ClientOptions.parse(requireNonNull(properties.get(URL)));
    }

    private Optional<Path> file(String property) {
        return Optional.ofNullable(properties.get(property)).map(Path::of);
    }
}
