package io.fedcat.stores.location;

import io.fedcat.data.error.StoreException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The parts of a location on a server: {@code scheme://host:port,host:port/name?option=value}.
 *
 * @param name of a topic or a database
 */
public record Address(String hosts, String name, Map<String, String> options) {
    private static final Pattern FORM = Pattern.compile("[^:]+://([\\w.:,\\[\\]-]+)/([\\w.-]+)/?(?:\\?(.+))?");

    /** @param known the options that this kind of store has */
    public static Address of(Location location, Set<String> known) {
        Address address = parse(location)
                .orElseThrow(() -> new StoreException("expected a location such as %s://HOST:PORT/NAME; found '%s'"
                        .formatted(location.scheme(), location)));
        if (!known.containsAll(address.options.keySet())) {
            throw new StoreException("expected only the options %s in '%s'. Settings go in the file that %s names"
                    .formatted(known, location, SettingsFile.VARIABLE));
        }
        return address;
    }

    /** Empty if the location has another form. An option without a value has the empty name, which no store knows. */
    static Optional<Address> parse(Location location) {
        Matcher parts = FORM.matcher(location.text());
        if (!parts.matches()) {
            return Optional.empty();
        }
        Map<String, String> options = new HashMap<>();
        for (String option :
                parts.group(3) == null ? new String[0] : parts.group(3).split("&", -1)) {
            int equals = option.indexOf('=');
            options.put(option.substring(0, Math.max(0, equals)), option.substring(equals + 1));
        }
        return Optional.of(new Address(parts.group(1), parts.group(2), Map.copyOf(options)));
    }
}
