package io.fedcat.stores;

import io.fedcat.stores.location.AllowedLocations;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.location.SettingsFile;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What this process needs to reach stores, credentials above all. The catalog never sees it. Settings go by the start of
 * a location, so that whoever may define a table cannot have a password sent to a server of their own.
 */
public final class StoreSettings {
    public static final StoreSettings NONE = new StoreSettings(Map.of());

    /** It names a file for {@link #read}, and so does the system property {@link #PROPERTY}. */
    public static final String VARIABLE = SettingsFile.VARIABLE;

    public static final String PROPERTY = "fedcat.stores.file";

    /** The setting that names, between commas, the variables that a store's own login class reads. No store's library gets it. */
    public static final String OWN_VARIABLES = "fedcat.variables";

    /** In this order a prefix comes before all that it begins. */
    private final Supplier<SortedMap<String, Map<String, String>>> byPrefix;

    /** Null if the environment decides. */
    private final @Nullable AllowedLocations locations;

    public StoreSettings(Map<String, Map<String, String>> byPrefix) {
        SortedMap<String, Map<String, String>> sorted = new TreeMap<>(byPrefix);
        this.byPrefix = () -> sorted;
        this.locations = null;
    }

    private StoreSettings(
            Supplier<SortedMap<String, Map<String, String>>> byPrefix, @Nullable AllowedLocations locations) {
        this.byPrefix = byPrefix;
        this.locations = locations;
    }

    /** These settings with a list that takes the place of the environment's. */
    public StoreSettings confinedTo(AllowedLocations allowed) {
        return new StoreSettings(byPrefix, allowed);
    }

    /** Where a table may have its sources, and the files that their snapshots and manifests name. */
    public AllowedLocations locations() {
        return locations != null
                ? locations
                : AllowedLocations.from(System.getenv(), false).orElse(AllowedLocations.ANY);
    }

    public static StoreSettings ofThisProcess() {
        return fileOfThisProcess().map(StoreSettings::read).orElse(NONE);
    }

    public static Optional<Path> fileOfThisProcess() {
        return Optional.ofNullable(System.getProperty(PROPERTY, System.getenv(VARIABLE)))
                .filter(file -> !file.isEmpty())
                .map(Path::of);
    }

    /** Reads a JSON object with an object of settings for each prefix, and follows later changes to the file. */
    public static StoreSettings read(Path file) {
        return new StoreSettings(new SettingsFile(file), null);
    }

    /** For a process that is given its settings as it needs them. The supplier gives the same map until they change. */
    public static StoreSettings following(Supplier<SortedMap<String, Map<String, String>>> byPrefix) {
        return new StoreSettings(byPrefix, null);
    }

    /** By prefix. It is the same object for as long as nothing changes. */
    public Map<String, Map<String, String>> all() {
        return byPrefix.get();
    }

    /** Those of every prefix that ends where a part of the location does. A longer prefix wins. Hadoop's names for S3 fall back on the usual one. */
    public Map<String, String> at(Location location) {
        Map<String, String> settings = new HashMap<>();
        entriesFor(location).values().forEach(settings::putAll);
        settings.remove(OWN_VARIABLES);
        return settings;
    }

    /** What {@link #at} is made of, by prefix. */
    public SortedMap<String, Map<String, String>> entriesFor(Location location) {
        SortedMap<String, Map<String, String>> own = entriesFor(location.text());
        return own.isEmpty() ? entriesFor(location.text().replaceFirst("^s3[an]:", "s3:")) : own;
    }

    private SortedMap<String, Map<String, String>> entriesFor(String location) {
        SortedMap<String, Map<String, String>> entries = new TreeMap<>();
        String text = location.replaceFirst("\\?.*", "") + "/";
        all().forEach((prefix, own) -> {
            if (!own.isEmpty() && text.startsWith(prefix.endsWith("/") ? prefix : prefix + "/")) {
                entries.put(prefix, own);
            }
        });
        return entries;
    }
}
