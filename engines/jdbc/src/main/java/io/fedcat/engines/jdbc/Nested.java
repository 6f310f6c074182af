package io.fedcat.engines.jdbc;

import static java.util.Objects.requireNonNull;

import java.sql.Array;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.util.JsonStringArrayList;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.util.JsonStringHashMap;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.util.Text;
import org.jspecify.annotations.Nullable;

/**
 * Copies a list, a map or a struct out of its batch. Arrow leaves out a struct's null members, gives an inner map as a list of entries,
 * and has a class of its own for strings. The copies print as JSON.
 */
final class Nested {
    private Nested() {}

    static @Nullable Object whole(@Nullable Object value, Field field) throws SQLException {
        List<Field> inside = field.getChildren();
        if (value == null || inside.isEmpty()) {
            return value instanceof Text text ? text.toString() : value;
        }
        if (field.getType() instanceof ArrowType.List) {
            List<@Nullable Object> list = new JsonStringArrayList<>();
            for (Object item :
                    value instanceof Array array ? Arrays.asList((Object[]) array.getArray()) : (List<?>) value) {
                list.add(whole(item, inside.get(0)));
            }
            return list;
        }
        Map<@Nullable Object, @Nullable Object> map = new JsonStringHashMap<>();
        if (field.getType() instanceof ArrowType.Struct) {
            for (Field member : inside) {
                map.put(member.getName(), whole(((Map<?, ?>) value).get(member.getName()), member));
            }
            return map;
        }
        Field key = inside.get(0).getChildren().get(0);
        Field item = inside.get(0).getChildren().get(1);
        if (value instanceof Map<?, ?> outermost) {
            for (Map.Entry<?, ?> entry : outermost.entrySet()) {
                map.put(whole(entry.getKey(), key), whole(entry.getValue(), item));
            }
        } else {
            for (Object each : (List<?>) value) {
                Map<?, ?> entry = (Map<?, ?>) requireNonNull(each);
                map.put(whole(entry.get(key.getName()), key), whole(entry.get(item.getName()), item));
            }
        }
        return map;
    }
}
