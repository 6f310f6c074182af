package io.fedcat.engines.jdbc;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.arrow.driver.jdbc.client.ArrowFlightSqlClientHandler;
import org.apache.arrow.driver.jdbc.client.CloseableEndpointStreamPair;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.flight.FlightStream;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.ipc.ReadChannel;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.driver.jdbc.utils.SqlTypes;
import org.jspecify.annotations.Nullable;

/** Lists columns and types as {@link Columns} describes them in a result. Arrow's driver knows only Arrow's types. */
final class TypeListings {
    private static final List<Listing.Heading> OF_COLUMNS = Listing.headings("""
            TABLE_CAT TABLE_SCHEM TABLE_NAME COLUMN_NAME DATA_TYPE# TYPE_NAME COLUMN_SIZE# BUFFER_LENGTH#
            DECIMAL_DIGITS# NUM_PREC_RADIX# NULLABLE# REMARKS COLUMN_DEF SQL_DATA_TYPE# SQL_DATETIME_SUB#
            CHAR_OCTET_LENGTH# ORDINAL_POSITION# IS_NULLABLE SCOPE_CATALOG SCOPE_SCHEMA SCOPE_TABLE
            SOURCE_DATA_TYPE# IS_AUTOINCREMENT IS_GENERATEDCOLUMN
            """);
    private static final List<Listing.Heading> OF_TYPES = Listing.headings("""
            TYPE_NAME DATA_TYPE# PRECISION# LITERAL_PREFIX LITERAL_SUFFIX CREATE_PARAMS NULLABLE# CASE_SENSITIVE?
            SEARCHABLE# UNSIGNED_ATTRIBUTE? FIXED_PREC_SCALE? AUTO_INCREMENT? LOCAL_TYPE_NAME MINIMUM_SCALE#
            MAXIMUM_SCALE# SQL_DATA_TYPE# SQL_DATETIME_SUB# NUM_PREC_RADIX#
            """);
    private static final String TYPE_NAME = "ARROW:FLIGHT:SQL:TYPE_NAME";
    private static final int MOST_DIGITS = 38;
    private static final int DIGITS_OF_MICROSECONDS = 6;

    /** @param size in digits, characters or bytes */
    private record Type(
            String name, int code, int size, @Nullable String literalPrefix) {}

    /** By their codes, as JDBC demands. */
    private static final List<Type> TYPES = List.of(
            new Type("TINYINT", Types.TINYINT, 3, null),
            new Type("BIGINT", Types.BIGINT, 19, null),
            new Type("BLOB", Types.VARBINARY, Integer.MAX_VALUE, "BLOB '"),
            new Type("DECIMAL", Types.DECIMAL, MOST_DIGITS, null),
            new Type("INTEGER", Types.INTEGER, 10, null),
            new Type("SMALLINT", Types.SMALLINT, 5, null),
            new Type("FLOAT", Types.FLOAT, 9, null),
            new Type("DOUBLE", Types.DOUBLE, 17, null),
            new Type("VARCHAR", Types.VARCHAR, Integer.MAX_VALUE, "'"),
            new Type("UUID", Types.VARCHAR, 36, "UUID '"),
            new Type("BOOLEAN", Types.BOOLEAN, 1, null),
            new Type("DATE", Types.DATE, 10, "DATE '"),
            new Type("TIME", Types.TIME, 15, "TIME '"),
            new Type("TIMESTAMP", Types.TIMESTAMP, 26, "TIMESTAMP '"),
            new Type("TIMESTAMP WITH TIME ZONE", Types.TIMESTAMP_WITH_TIMEZONE, 27, "TIMESTAMPTZ '"));

    private TypeListings() {}

    static ResultSet types() {
        return Listing.of(OF_TYPES, TYPES.stream().map(TypeListings::rowOf).toList());
    }

    static ResultSet columns(
            ArrowFlightSqlClientHandler server,
            @Nullable String catalog,
            @Nullable String namespaces,
            @Nullable String tables,
            @Nullable String columns)
            throws SQLException {
        Predicate<String> isWanted =
                columns == null ? any -> true : regexOf(columns).asMatchPredicate();
        List<List<@Nullable Object>> rows = new ArrayList<>();
        for (CloseableEndpointStreamPair part :
                server.getStreams(server.getTables(catalog, namespaces, tables, null, true))) {
            try (part) {
                for (FlightStream stream = part.getStream(); stream.next(); ) {
                    addColumns(stream.getRoot(), isWanted, rows);
                }
            } catch (Exception e) {
                throw Facade.explained(e);
            }
        }
        return Listing.of(OF_COLUMNS, rows);
    }

    private static void addColumns(
            VectorSchemaRoot tables, Predicate<String> isWanted, List<List<@Nullable Object>> rows) throws IOException {
        for (int table = 0; table < tables.getRowCount(); table++) {
            byte[] schema = (byte[]) tables.getVector("table_schema").getObject(table);
            List<Field> fields = MessageSerializer.deserializeSchema(
                            new ReadChannel(Channels.newChannel(new ByteArrayInputStream(schema))))
                    .getFields();
            for (int place = 1; place <= fields.size(); place++) {
                if (isWanted.test(fields.get(place - 1).getName())) {
                    rows.add(rowOf(
                            tables.getVector("db_schema_name").getObject(table).toString(),
                            tables.getVector("table_name").getObject(table).toString(),
                            fields.get(place - 1),
                            place));
                }
            }
        }
    }

    private static List<@Nullable Object> rowOf(String namespace, String table, Field column, int place) {
        String name =
                column.getMetadata().getOrDefault(TYPE_NAME, "").replace("TIMESTAMPTZ", "TIMESTAMP WITH TIME ZONE");
        Columns.TimeType time = Columns.timeTypeNamed(name);
        int code = time == null ? SqlTypes.getSqlTypeIdFromArrowType(column.getType()) : time.code();
        Integer size = TYPES.stream()
                .filter(type -> type.name().equals(name))
                .map(Type::size)
                .findAny()
                .orElse(null);
        Integer scale = hasMicroseconds(code) ? DIGITS_OF_MICROSECONDS : null;
        if (column.getType() instanceof ArrowType.Decimal decimal) {
            size = decimal.getPrecision();
            scale = decimal.getScale();
        }
        List<@Nullable Object> row =
                new ArrayList<>(Arrays.asList("", namespace, table, column.getName(), code, name, size));
        row.addAll(Arrays.asList(null, scale, 10, DatabaseMetaData.columnNullable, null, null, null, null));
        row.addAll(
                Arrays.asList(code == Types.VARCHAR ? size : null, place, "YES", null, null, null, null, "NO", "NO"));
        return row;
    }

    private static List<@Nullable Object> rowOf(Type type) {
        boolean isDecimal = type.code() == Types.DECIMAL;
        boolean isText = type.name().equals("VARCHAR");
        List<@Nullable Object> row =
                new ArrayList<>(Arrays.asList(type.name(), type.code(), type.size(), type.literalPrefix()));
        row.addAll(Arrays.asList(type.literalPrefix() == null ? null : "'", isDecimal ? "precision,scale" : null));
        row.addAll(Arrays.asList(
                DatabaseMetaData.typeNullable,
                isText,
                isText ? DatabaseMetaData.typeSearchable : DatabaseMetaData.typePredBasic));
        row.addAll(Arrays.asList(false, false, false, null, 0));
        row.addAll(Arrays.asList(
                isDecimal ? MOST_DIGITS : hasMicroseconds(type.code()) ? DIGITS_OF_MICROSECONDS : 0, null, null, 10));
        return row;
    }

    private static boolean hasMicroseconds(int code) {
        return code == Types.TIME || code == Types.TIMESTAMP || code == Types.TIMESTAMP_WITH_TIMEZONE;
    }

    /** Of a pattern for LIKE, in which a backslash escapes. */
    private static Pattern regexOf(String like) {
        return Pattern.compile(Pattern.compile("\\\\(.)|%+|.", Pattern.DOTALL)
                .matcher(like)
                .results()
                .map(part -> part.group(1) != null
                        ? Pattern.quote(part.group(1))
                        : part.group().startsWith("%")
                                ? ".*"
                                : part.group().equals("_") ? "." : Pattern.quote(part.group()))
                .collect(Collectors.joining()));
    }
}
