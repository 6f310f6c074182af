package io.fedcat.engines.flight.runner;

import java.lang.reflect.Field;
import java.util.Map;

/**
 * Adds to what {@link System#getenv} shows. Login classes read their secrets there, but a runner starts before its caller is known.
 * Java has no method for this.
 */
public final class Environment {
    public static final String JVM_OPTION = "--add-opens=java.base/java.util=ALL-UNNAMED";

    private Environment() {}

    @SuppressWarnings("unchecked") // It is the map that the unmodifiable one wraps.
    static void set(String name, String value) {
        if (value.equals(System.getenv(name))) {
            return;
        }
        try {
            Field wrapped = System.getenv().getClass().getDeclaredField("m");
            wrapped.setAccessible(true);
            ((Map<String, String>) wrapped.get(System.getenv())).put(name, value);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("This JDK does not let a runner set the variable " + name, e);
        }
    }
}
