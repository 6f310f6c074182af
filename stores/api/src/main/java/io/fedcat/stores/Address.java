package io.fedcat.stores;

import io.fedcat.stores.error.StoreException;
import java.util.HashMap;
import java.util.Map;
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
        Matcher parts = FORM.matcher(location.text());
        if (!parts.matches()) {
            throw new StoreException("expected a location such as %s://HOST:PORT/NAME; found '%s'"
                    .formatted(location.scheme(), location));
        }
        Map<String, String> options = new HashMap<>();
        for (String option :
                parts.group(3) == null ? new String[0] : parts.group(3).split("&", -1)) {
            String[] pair = option.split("=", 2);
            if (pair.length < 2 || !known.contains(pair[0])) {
                throw new StoreException("expected only the options %s in '%s'. Settings go in the file that %s names"
                        .formatted(known, location, StoreSettings.VARIABLE));
            }
            options.put(pair[0], pair[1]);
        }
        return new Address(parts.group(1), parts.group(2), Map.copyOf(options));
    }
}
