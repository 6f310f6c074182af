package io.fedcat.model;

import java.time.ZoneOffset;
import java.util.Locale;
import java.util.TimeZone;

/** The locale and time zone of fedcat's own processes. Code that runs in somebody else's JVM must not rely on them. */
public final class ProcessDefaults {
    private ProcessDefaults() {}

    /**
     * Makes this process behave the same on every machine. Each {@code main} calls it first, because the libraries that
     * fedcat uses format numbers and convert timestamps by the JVM's defaults.
     */
    public static void pin() {
        Locale.setDefault(Locale.US);
        TimeZone.setDefault(TimeZone.getTimeZone(ZoneOffset.UTC));
    }
}
