package io.fedcat.engines.jdbc;

import java.sql.ParameterMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A {@link ParameterMetaData}. A type that the statement does not show is {@link Types#OTHER}. */
final class Placeholders {
    private static final Facade<ParameterMetaData> FACADE = new Facade<>(ParameterMetaData.class, Placeholders.class);

    private static final Pattern DECIMAL = Pattern.compile("DECIMAL\\((\\d+), ?(\\d+)\\)");

    private final List<String> types;

    private Placeholders(List<String> types) {
        this.types = types;
    }

    /** @param types as DuckDB names them */
    static ParameterMetaData of(List<String> types) {
        return FACADE.over(new Placeholders(types), Facade.UNSUPPORTED);
    }

    public int getParameterCount() {
        return types.size();
    }

    public String getParameterTypeName(int number) throws SQLException {
        if (number < 1 || number > types.size()) {
            throw new SQLException(
                    "expected the number of one of %s parameters; found %s".formatted(types.size(), number), "07009");
        }
        return types.get(number - 1);
    }

    public int getParameterType(int number) throws SQLException {
        String type = getParameterTypeName(number);
        Columns.TimeType time = Columns.timeTypeNamed(type);
        if (time != null) {
            return time.code();
        }
        return switch (type) {
            case "BOOLEAN" -> Types.BOOLEAN;
            case "TINYINT" -> Types.TINYINT;
            case "SMALLINT", "UTINYINT" -> Types.SMALLINT;
            case "INTEGER", "USMALLINT" -> Types.INTEGER;
            case "BIGINT", "UINTEGER" -> Types.BIGINT;
            case "UBIGINT", "HUGEINT", "UHUGEINT" -> Types.DECIMAL;
            case "FLOAT" -> Types.REAL;
            case "DOUBLE" -> Types.DOUBLE;
            case "VARCHAR", "UUID" -> Types.VARCHAR;
            case "BLOB" -> Types.VARBINARY;
            default -> DECIMAL.matcher(type).matches() ? Types.DECIMAL : Types.OTHER;
        };
    }

    public String getParameterClassName(int number) throws SQLException {
        int type = getParameterType(number);
        return (type == Types.OTHER ? Object.class : Columns.classOf(type)).getName();
    }

    public int getPrecision(int number) throws SQLException {
        return ofDecimal(number, 1);
    }

    public int getScale(int number) throws SQLException {
        return ofDecimal(number, 2);
    }

    private int ofDecimal(int number, int argument) throws SQLException {
        Matcher decimal = DECIMAL.matcher(getParameterTypeName(number));
        return decimal.matches() ? Integer.parseInt(decimal.group(argument)) : 0;
    }

    public boolean isSigned(int number) throws SQLException {
        return getParameterTypeName(number).matches("(TINY|SMALL|BIG|HUGE)INT|INTEGER|FLOAT|DOUBLE|DECIMAL\\(.*\\)");
    }

    public int isNullable(int number) {
        return ParameterMetaData.parameterNullableUnknown;
    }

    public int getParameterMode(int number) {
        return ParameterMetaData.parameterModeIn;
    }
}
