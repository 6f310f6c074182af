package io.fedcat.engines.duckdb;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.duckdb.DuckDBArray;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBResultSet;
import org.duckdb.DuckDBStruct;

/**
 * A place in one of the vectors behind a result's present row. The driver's public classes give a nested timestamp only after it has passed
 * through the JVM's time zone and the Julian calendar, which cannot be undone.
 */
record DriverCell(Object vector, int index) {
    private static final Field CHUNK = field(DuckDBResultSet.class, "currentChunk");
    private static final Field NEXT_ROW = field(DuckDBResultSet.class, "chunkIdx");
    private static final Field ELEMENTS = field(DuckDBArray.class, "vector");
    private static final Field FIRST_ELEMENT = field(DuckDBArray.class, "offset");
    private static final Field LENGTH = field(DuckDBArray.class, "length");
    private static final Field NAMES = field(DuckDBStruct.class, "keys");
    private static final Field MEMBERS = field(DuckDBStruct.class, "values");
    private static final Field MEMBERS_INDEX = field(DuckDBStruct.class, "offset");
    private static final Field TYPE = field(ELEMENTS.getType(), "duckdb_type");
    private static final Field CONTENTS = field(ELEMENTS.getType(), "varlen_data");
    private static final Method IS_NULL = getter("isNull");
    private static final Method OBJECT = getter("getObject");
    private static final Method LONG = getter("getLong");
    private static final Method TIMESTAMP = getter("getLocalDateTime");

    /** @param column counts from 1 */
    static DriverCell of(ResultSet rows, int column) {
        return new DriverCell(((Object[]) read(CHUNK, rows))[column - 1], (Integer) read(NEXT_ROW, rows) - 1);
    }

    DuckDBColumnType type() {
        return (DuckDBColumnType) read(TYPE, vector);
    }

    boolean isNull() throws SQLException {
        return (Boolean) call(IS_NULL);
    }

    /** As the driver gives it. */
    Object value() throws SQLException {
        return call(OBJECT);
    }

    long micros() throws SQLException {
        return (Long) call(LONG);
    }

    LocalDateTime timestamp() throws SQLException {
        return (LocalDateTime) call(TIMESTAMP);
    }

    /** Of a list, or of a map, whose elements are structs of a key and a value. */
    List<DriverCell> elements() {
        Object list = contents();
        Object elements = read(ELEMENTS, list);
        int first = (Integer) read(FIRST_ELEMENT, list);
        return IntStream.range(first, first + (Integer) read(LENGTH, list))
                .mapToObj(at -> new DriverCell(elements, at))
                .toList();
    }

    List<String> namesOfMembers() {
        return List.of((String[]) read(NAMES, contents()));
    }

    List<DriverCell> members() {
        Object struct = contents();
        int at = (Integer) read(MEMBERS_INDEX, struct);
        return Stream.of((Object[]) read(MEMBERS, struct))
                .map(member -> new DriverCell(member, at))
                .toList();
    }

    private Object contents() {
        return ((Object[]) read(CONTENTS, vector))[index];
    }

    private Object call(Method getter) throws SQLException {
        try {
            return getter.invoke(vector, index);
        } catch (ReflectiveOperationException e) {
            throw new SQLException("a nested value cannot be read; cast the column to varchar. " + e.getCause(), e);
        }
    }

    private static Object read(Field field, Object owner) {
        try {
            return field.get(owner);
        } catch (IllegalAccessException e) {
            throw changed(e);
        }
    }

    private static Field field(Class<?> owner, String name) {
        try {
            Field field = owner.getDeclaredField(name);
            field.setAccessible(true);
            return field;
        } catch (NoSuchFieldException e) {
            throw changed(e);
        }
    }

    private static Method getter(String name) {
        try {
            Method method = ELEMENTS.getType().getDeclaredMethod(name, int.class);
            method.setAccessible(true);
            return method;
        } catch (NoSuchMethodException e) {
            throw changed(e);
        }
    }

    private static LinkageError changed(ReflectiveOperationException cause) {
        return new LinkageError(
                "expected the release of DuckDB's driver that fedcat was built with; found another", cause);
    }
}
