package io.fedcat.stores.location;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.table.TableName;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One entry of {@link AllowedLocations}: {@code [SCOPE=]PLACE[?trim=true]}.
 *
 * @param scope the only namespace or table that it is for
 * @param place allows itself and all below it or, if it ends with {@code *}, all that begins with it
 * @param trims whether a table may have the collector delete a topic's records
 */
record LocationEntry(@Nullable String scope, String place, boolean trims) {
    private static final String NAMESPACE = "{namespace}";
    private static final String TABLE = "{table}";
    private static final String TRIM = "?trim=true";
    private static final Pattern SCOPED = Pattern.compile("(\\w+(?:\\.\\w+)?)=(.*)");
    private static final Pattern ABSOLUTE = Pattern.compile("\\*$|/|[a-z][a-z0-9+.-]+:");

    /** A name has neither a slash nor a dot, so the place of {@code fin} cannot then begin the place of {@code finance}. */
    private static final Pattern ENDED_PLACEHOLDER = Pattern.compile("\\{(namespace|table)}(?=[/.]|$)");

    /** A store or an engine may decode or resolve these, and so leave the place that the text seems to name. */
    private static final Pattern ESCAPE = Pattern.compile("\\.\\.|[%\\\\\\p{Cc}]");

    static LocationEntry parse(String text) {
        Matcher scoped = SCOPED.matcher(text);
        String scope = scoped.matches() ? scoped.group(1) : null;
        String rest = scope == null ? text : scoped.group(2);
        boolean trims = rest.endsWith(TRIM);
        String place = trims ? rest.substring(0, rest.length() - TRIM.length()) : rest;
        if (!ABSOLUTE.matcher(place).lookingAt()) {
            throw malformed(text, "to be an absolute path, an address or *");
        }
        if (ENDED_PLACEHOLDER.matcher(place).replaceAll("").matches(".*([{}]|\\*.).*")) {
            throw malformed(
                    text, "to have * only at its end, and {namespace} or {table} only before '/', '.' or its end");
        }
        if (!new Location(place).isLocal() && place.contains("?")) {
            throw malformed(text, "to have no option but " + TRIM);
        }
        if (scope == null && place.contains(TABLE) && !place.contains(NAMESPACE)) {
            throw malformed(
                    text, "to have {namespace} or a scope too, since tables of two namespaces may have one name");
        }
        return new LocationEntry(scope, plain(place), trims);
    }

    /** The narrowest entry that allows a table this location. */
    static String textFor(TableName table, String location) {
        Optional<Address> address = addressOf(location);
        return table + "=" + (address.isPresent() ? withoutOptions(location) : location)
                + (address.filter(LocationEntry::asksToTrim).isPresent() ? TRIM : "");
    }

    /** The directories of a local place that come before any placeholder or star. Only the operator may be able to change them. */
    Optional<Path> fixedPart() {
        return place.equals("*") || !new Location(place).isLocal()
                ? Optional.empty()
                : Optional.of(
                        Path.of("/", place.replaceFirst("[^/]*[{*].*", "")).normalize());
    }

    boolean allowsEverything() {
        return scope == null && place.equals("*");
    }

    boolean isFor(TableName table) {
        return scope == null || scope.equals(table.namespace()) || scope.equals(table.toString());
    }

    boolean allows(TableName table, String location) {
        if (!isFor(table)) {
            return false;
        }
        if (place.equals("*")) {
            return true;
        }
        Optional<Address> address = addressOf(location);
        if (!trims && address.filter(LocationEntry::asksToTrim).isPresent()) {
            return false;
        }
        String text = plain(address.isPresent() ? withoutOptions(location) : location);
        String own = place.replace(NAMESPACE, table.namespace()).replace(TABLE, table.name());
        String start = own.endsWith("*") ? own.substring(0, own.length() - 1) : own + "/";
        // The last character is included, since a dot there could be the first of two.
        return (text + "/").startsWith(start)
                && !ESCAPE.matcher(text.substring(Math.max(0, start.length() - 1)))
                        .find();
    }

    boolean maySharePlace(TableName table, String location) {
        boolean isForItsNamespace = scope == null
                ? place.contains(NAMESPACE) && allows(table, location)
                : (scope + ".").startsWith(table.namespace() + ".");
        return !isForItsNamespace && plain(location).startsWith(place.replaceFirst("[{*].*", ""));
    }

    /** Only these stores have options. In any other location a question mark is part of a name. */
    private static Optional<Address> addressOf(String text) {
        Location location = new Location(text);
        return location.scheme().matches("kafka|postgresql") ? Address.parse(location) : Optional.empty();
    }

    private static boolean asksToTrim(Address address) {
        return !address.options().getOrDefault("trim", "false").equals("false");
    }

    private static String withoutOptions(String location) {
        return location.replaceFirst("\\?.*", "");
    }

    private static String plain(String location) {
        return location.replaceFirst("^(file:)?/+", "/")
                .replaceFirst("^s3[an]:", "s3:")
                .replaceFirst("/+\\z", "");
    }

    private static StoreException malformed(String entry, String expectation) {
        return new StoreException("expected each entry of --locations or %s %s; found '%s'"
                .formatted(AllowedLocations.VARIABLE, expectation, entry));
    }
}
