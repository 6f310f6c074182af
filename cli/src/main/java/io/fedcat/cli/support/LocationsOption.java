package io.fedcat.cli.support;

import io.fedcat.client.ClientOptions;
import io.fedcat.data.error.StoreException;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.location.AllowedLocations;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option of the commands that copy, delete or serve the rows of any tenant with their own access to the stores. */
public final class LocationsOption {
    @Option(
            names = "--locations",
            paramLabel = "[SCOPE=]PREFIX",
            description =
                    "Open only sources at or below this location, in which {namespace} and {table} stand for their table's."
                            + " A final * matches any text. SCOPE is the one namespace or table that it is for. May be repeated."
                            + " A secured catalog needs it. Default: the lines of FEDCAT_LOCATIONS.")
    @Nullable
    List<String> entries;

    /** This process's settings with the list, which a secured catalog needs. */
    public StoreSettings storeSettings(ClientOptions catalog) {
        return StoreSettings.ofThisProcess().confinedTo(list(catalog));
    }

    /** The same, for a command that can do without the list. */
    public Optional<StoreSettings> storeSettingsIfGiven(ClientOptions catalog) {
        return entries == null ? Optional.empty() : Optional.of(storeSettings(catalog));
    }

    private AllowedLocations list(ClientOptions catalog) {
        try {
            return entries == null
                    ? AllowedLocations.requiredFrom(System.getenv(), catalog.isSecured())
                    : AllowedLocations.of(entries);
        } catch (StoreException missingOrMalformed) {
            throw ExitCode.USAGE.failure(String.valueOf(missingOrMalformed.getMessage()));
        }
    }
}
