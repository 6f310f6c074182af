package io.fedcat.stores.kafka;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reaches into Kafka's clients, for the limits that they offer no setting for. */
final class Internals {
    private Internals() {}

    /** What is done in place of a call of an interface's method. */
    interface Interceptor {
        @Nullable
        Object call(Method method, Object[] arguments) throws ReflectiveOperationException;
    }

    static <T> T proxy(Class<T> type, Interceptor interceptor) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (proxy, method, arguments) -> {
                    try {
                        return interceptor.call(method, arguments == null ? new Object[0] : arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause() == null ? e : e.getCause();
                    }
                }));
    }

    /** The first of these fields that the object's own class declares. */
    static Field field(Object owner, String... names) throws NoSuchFieldException {
        Field found = Arrays.stream(names)
                .flatMap(name -> Arrays.stream(owner.getClass().getDeclaredFields())
                        .filter(field -> field.getName().equals(name)))
                .findFirst()
                .orElseThrow(() -> new NoSuchFieldException(List.of(names).toString()));
        found.setAccessible(true);
        return found;
    }
}
