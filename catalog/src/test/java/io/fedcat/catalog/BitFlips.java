package io.fedcat.catalog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Does to the heap what failing memory would. */
final class BitFlips {
    private final List<Runnable> flips = new ArrayList<>();
    private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());

    /** Flips a bit of this text or number in each array or box that the root leads to, and says how many those are. */
    int inEach(String value, Object root) {
        try {
            find(value, root);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
        flips.forEach(Runnable::run);
        return flips.size();
    }

    void undo() {
        flips.forEach(Runnable::run);
        flips.clear();
    }

    private void find(String value, @Nullable Object object) throws ReflectiveOperationException {
        if (object == null || !seen.add(object)) {
            return;
        }
        if (object instanceof byte[] bytes) {
            int at = new String(bytes, ISO_8859_1).indexOf(value);
            if (at >= 0) {
                flips.add(() -> bytes[at + 1] ^= 2);
            }
        } else if (object instanceof long[] numbers) {
            IntStream.range(0, numbers.length)
                    .filter(at -> value.equals(Long.toString(numbers[at])))
                    .findFirst()
                    .ifPresent(at -> flips.add(() -> numbers[at] ^= 2));
        } else if (object instanceof Long number && value.equals(number.toString())) {
            flips.add(() -> flip(number));
        } else {
            for (Object part : partsOf(object)) {
                find(value, part);
            }
        }
    }

    private static List<@Nullable Object> partsOf(Object object) throws ReflectiveOperationException {
        List<@Nullable Object> parts = new ArrayList<>();
        if (object.getClass().getName().startsWith("io.fedcat.")) {
            for (Field field : object.getClass().getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers()) && field.trySetAccessible()) {
                    parts.add(field.get(object));
                }
            }
        } else if (object instanceof Object[] items) {
            Collections.addAll(parts, items);
        } else if (object instanceof Collection<?> items) {
            parts.addAll(items);
        } else if (object instanceof Map<?, ?> map) {
            parts.addAll(map.keySet());
            parts.addAll(map.values());
        } else if (object instanceof String text) {
            parts.add(bytesOf(text));
        }
        return parts;
    }

    private static Object bytesOf(String text) throws ReflectiveOperationException {
        return unsafe().getClass()
                .getMethod("getObject", Object.class, long.class)
                .invoke(unsafe(), text, offsetOfValueIn(String.class));
    }

    private static void flip(Long number) {
        try {
            unsafe().getClass()
                    .getMethod("putLong", Object.class, long.class, long.class)
                    .invoke(unsafe(), number, offsetOfValueIn(Long.class), number ^ 2);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Object offsetOfValueIn(Class<?> type) throws ReflectiveOperationException {
        return unsafe().getClass()
                .getMethod("objectFieldOffset", Field.class)
                .invoke(unsafe(), type.getDeclaredField("value"));
    }

    /** The JDK has no other way into its own objects. */
    private static Object unsafe() throws ReflectiveOperationException {
        Field instance = Class.forName("sun.misc.Unsafe").getDeclaredField("theUnsafe");
        instance.setAccessible(true);
        return instance.get(null);
    }
}
