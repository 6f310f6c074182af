package io.fedcat.cli.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.codec.Json;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Values as commands print them. */
public final class Text {
    private Text() {}

    /** On one line, exactly as the API spells it. */
    public static String json(Object value) {
        return new String(Json.write(value), UTF_8);
    }

    /** To the two largest units that it has, as in {@code 9m58s}. */
    public static String duration(long millis) {
        Duration time = Duration.ofMillis(Math.max(0, millis));
        if (time.toHours() > 0) {
            return time.toHours() + "h" + unlessZero(time.toMinutesPart(), "m");
        }
        if (time.toMinutes() > 0) {
            return time.toMinutes() + "m" + unlessZero(time.toSecondsPart(), "s");
        }
        return time.toSeconds() > 0 ? time.toSeconds() + "s" : time.toMillis() + "ms";
    }

    /** As in {@code 1 lane} and {@code 1,024 lanes}. */
    public static String count(long count, String noun) {
        return String.format(Locale.ROOT, "%,d %s%s", count, noun, count == 1 ? "" : "s");
    }

    /** A name that a client gave itself, with the principal that the catalog found it to be. */
    public static String signed(String name, @Nullable String principal) {
        return principal == null ? name : principal + ": " + name;
    }

    private static String unlessZero(int amount, String unit) {
        return amount == 0 ? "" : amount + unit;
    }
}
