package io.fedcat.engines.duckdb;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the values of one column that the driver may have damaged.
 *
 * <p>In a name, unlike in a string, it takes each byte of a character beyond U+FFFF for a character, and cuts the name
 * short. Names that then look alike overwrite each other. So do a map's keys that differ only in a union's tag or a
 * variant's type. A name also ends at a NUL, which cuts a type's name short but leaves no trace in a variant.
 */
final class DriverDamage {
    /** The first byte of such a character, followed by its second byte or by the cut. */
    private static final Pattern GARBLED = Pattern.compile("[\\xF0-\\xF4]([\\x80-\\xBF]|\\z)");

    /** A member's name in quotes, or an enum's value. A quote inside one is doubled, and so reads as the start of the next. */
    private static final Pattern QUOTED = Pattern.compile("\"[^\"]*\"|'[^']*'");

    /** A member's name is followed by a space and its type. */
    private static final Pattern VARIANT = Pattern.compile("VARIANT([,)\\[]|\\z)");

    private final boolean hasGarbledType;
    private final boolean hasUntaggedKeys;
    private final boolean isEnum;
    private final boolean hasVariant;

    /** @param type DuckDB's name for it, which lists the members of structs and of nested enums */
    DriverDamage(String type) {
        hasGarbledType =
                GARBLED.matcher(type).find() || (type.contains("(") && !type.endsWith(")") && !type.endsWith("]"));
        String unquoted = QUOTED.matcher(type).replaceAll("");
        hasUntaggedKeys = unquoted.contains("MAP(UNION(");
        isEnum = type.equals("ENUM");
        hasVariant = VARIANT.matcher(unquoted).find();
    }

    @Nullable
    Object requireIntact(@Nullable Object value) throws SQLException {
        if (value == null) {
            return null;
        }
        if (hasGarbledType || (isEnum && mayBeGarbled(value))) {
            throw new SQLException("an enum's value or a member's name cannot be read exactly if it has a character"
                    + " beyond U+FFFF, or ends in one of U+00F0 to U+00F4; cast the column to json or varchar");
        }
        if (hasVariant && hasKeys(value)) {
            throw new SQLException(
                    "keys in or beside a variant cannot be read exactly; cast the column to json or varchar");
        }
        if (hasUntaggedKeys) {
            throw new SQLException("a map whose keys are unions cannot be read exactly; cast the column to varchar");
        }
        return value;
    }

    private static boolean hasKeys(@Nullable Object value) {
        return value instanceof Map<?, ?>
                || (value instanceof List<?> items && items.stream().anyMatch(DriverDamage::hasKeys));
    }

    private static boolean mayBeGarbled(@Nullable Object name) {
        return name instanceof String text && GARBLED.matcher(text).find();
    }
}
