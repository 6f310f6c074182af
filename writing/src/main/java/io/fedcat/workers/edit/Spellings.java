package io.fedcat.workers.edit;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.fedcat.data.row.Values;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.LogField;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * How databases and spreadsheets export values, where that has one meaning. Only a user's input is read so: a log's records must read the
 * same in every release.
 */
final class Spellings {
    private static final ObjectWriter JSON = new JsonMapper().writer();

    /** Whole numbers pass through doubles in pandas if one is null. With more digits, that may have rounded them. */
    private static final Pattern ZERO_FRACTION = Pattern.compile("^(-?\\d{1,15})\\.0\\z");

    /** PostgreSQL writes a time from before time zones with its place's mean time. */
    private static final Pattern OFFSET_WITH_SECONDS = Pattern.compile(".{19,29}[+-]\\d\\d:\\d\\d:\\d\\d");

    private Spellings() {}

    /** As {@link Values#fit}, for a scalar. */
    static Object fit(Object value, ColumnType type) {
        return Values.fit(usual(value, type), type);
    }

    private static Object usual(Object value, ColumnType type) {
        boolean isWhole = type.kind() == ColumnType.Kind.INT || type.kind() == ColumnType.Kind.LONG;
        if (isWhole && value instanceof BigDecimal number && number.scale() == 1) {
            return usual(number.toPlainString(), type);
        }
        if (!(value instanceof String text)) {
            boolean isJson = value instanceof Map || value instanceof List;
            return isJson && type.kind() == ColumnType.Kind.STRING ? json(value) : value;
        }
        return switch (type.kind()) {
            case BOOLEAN -> truth(text.strip());
            case INT, LONG -> ZERO_FRACTION.matcher(text.strip()).replaceFirst("$1");
            case FLOAT, DOUBLE -> floating(text.strip());
            // No base64 has a backslash.
            case BINARY -> text.startsWith("\\x") ? HexFormat.of().parseHex(text, 2, text.length()) : text;
            case TIMESTAMPTZ -> instant(DateOrder.UNKNOWN.toIso(text.strip()));
            case DATE, TIMESTAMP -> DateOrder.UNKNOWN.toIso(text.strip());
            case STRING -> text;
            default -> text.strip();
        };
    }

    /** How to write a value of a type whose text has other usual forms, which may have two meanings. It is empty for any other. */
    static String advice(String text, ColumnType type) {
        if (text.isEmpty()) {
            return ", an empty string. In CSV, write a null as an empty field without quotes";
        }
        if (DateOrder.hasTwoMeanings(text.strip())
                && LogField.isTemporal(type.kind())
                && type.kind() != ColumnType.Kind.TIME) {
            return ", whose day and month could be either way round. For CSV, add --date-order dmy or --date-order mdy. Or write it as 2027-01-31";
        }
        return switch (type.kind()) {
            case INT, LONG -> ". Write numbers without units or separators of thousands, and without a fraction";
            case FLOAT, DOUBLE, DECIMAL ->
                ". Write numbers without units or separators of thousands, and with a decimal point";
            case DATE -> ". Write it as 2027-01-31";
            case TIME -> ". Write it as 16:30:00";
            case TIMESTAMP -> ". Write it without an offset, as 2027-01-31 16:30:00";
            case TIMESTAMPTZ -> ". Write it with an offset, as 2027-01-31 16:30:00+01:00";
            default -> "";
        };
    }

    private static Object instant(String text) {
        try {
            return OFFSET_WITH_SECONDS.matcher(text).matches() ? OffsetDateTime.parse(text.replace(' ', 'T')) : text;
        } catch (DateTimeException leftToBeRefused) {
            return text;
        }
    }

    private static String truth(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "t", "yes", "1" -> "true";
            case "false", "f", "no", "0" -> "false";
            default -> text;
        };
    }

    private static String floating(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "nan", "-nan" -> "NaN";
            case "inf", "+inf", "infinity" -> "Infinity";
            case "-inf", "-infinity" -> "-Infinity";
            default -> text;
        };
    }

    private static String json(Object value) {
        try {
            return JSON.writeValueAsString(value);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("expected a string; found what is no JSON", e);
        }
    }
}
