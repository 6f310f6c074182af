package io.fedcat.stores.kafka;

import io.fedcat.data.error.StoreException;
import io.fedcat.stores.location.Location;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A topic's location in whose name {@code *} stands for any text. */
record TopicPattern(String before, String name, String after) {
    private static final Pattern FORM = Pattern.compile("([^/]+//[^/]+/)([^/?]+)(.*)");

    /** Those that fedcat, Kafka and its companions keep for themselves. A pattern matches them only if it begins as they do. */
    private static final List<String> INTERNAL = List.of("_", "fedcat-holds", "fedcat-roster");

    static TopicPattern of(Location location) {
        Matcher parts = FORM.matcher(location.text());
        if (!parts.matches()) {
            throw new StoreException(
                    "expected topics, as in kafka://HOST:PORT/PREFIX*; found '%s'".formatted(location));
        }
        return new TopicPattern(parts.group(1), parts.group(2), parts.group(3));
    }

    /** A location that has the settings of the matching topics. */
    Location example() {
        return new Location(before + name.replace('*', '_') + after);
    }

    /** The locations of those that match, in order. */
    List<String> among(Set<String> topics) {
        Pattern glob = Pattern.compile(
                Stream.of(name.split("\\*+", -1)).map(Pattern::quote).collect(Collectors.joining(".*")));
        return topics.stream()
                .filter(glob.asMatchPredicate())
                .filter(topic ->
                        INTERNAL.stream().noneMatch(prefix -> topic.startsWith(prefix) && !name.startsWith(prefix)))
                .sorted()
                .map(topic -> before + topic + after)
                .toList();
    }
}
