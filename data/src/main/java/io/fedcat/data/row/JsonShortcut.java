package io.fedcat.data.row;

import com.ethlo.time.Field;
import com.ethlo.time.ITU;
import com.ethlo.time.MutableDateTimeBuffer;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.NumberInput;
import java.io.IOException;
import java.time.DateTimeException;
import java.util.UUID;

/** Sets a column's row from the parser's token without making an object, if that surely gives what {@link Values} would. */
enum JsonShortcut {
    NONE,
    BOOLEAN,
    INT,
    LONG,
    DOUBLE,
    STRING,
    TIMESTAMP,
    TIMESTAMPTZ;

    /** Of a time with seconds, and of one with nanoseconds and an offset. */
    private static final int SHORTEST_TIME = 19;

    private static final int LONGEST_TIME = 35;

    static JsonShortcut of(Projection columns, int column) {
        if (!columns.takesAsItIs(column)) {
            return NONE;
        }
        return switch (columns.types().get(column).kind()) {
            case BOOLEAN -> BOOLEAN;
            case INT -> INT;
            case LONG -> LONG;
            case DOUBLE -> DOUBLE;
            case STRING -> STRING;
            case TIMESTAMP -> TIMESTAMP;
            case TIMESTAMPTZ -> TIMESTAMPTZ;
            case FLOAT, DECIMAL, DATE, TIME, UUID, BINARY, NESTED -> NONE;
        };
    }

    boolean trySet(JsonParser json, JsonToken token, BatchColumn column, int row) throws IOException {
        return switch (this) {
            case NONE -> false;
            case BOOLEAN -> token.isBoolean() && set(column, row, token == JsonToken.VALUE_TRUE ? 1 : 0);
            case INT ->
                token == JsonToken.VALUE_NUMBER_INT
                        && json.getNumberType() == JsonParser.NumberType.INT
                        && set(column, row, json.getIntValue());
            case LONG ->
                token == JsonToken.VALUE_NUMBER_INT
                        && json.getNumberType() != JsonParser.NumberType.BIG_INTEGER
                        && set(column, row, json.getLongValue());
            case DOUBLE -> token.isNumeric() && trySetDouble(json, column, row);
            case STRING ->
                token == JsonToken.VALUE_STRING
                        && json.getTextLength() <= BytesColumn.MAX_SHORTCUT
                        && ((BytesColumn) column)
                                .trySetAscii(row, json.getTextCharacters(), json.getTextOffset(), json.getTextLength());
            case TIMESTAMP, TIMESTAMPTZ -> token == JsonToken.VALUE_STRING && trySetTime(json, column, row);
        };
    }

    /** From the digits themselves, so that -0 keeps its sign. */
    private static boolean trySetDouble(JsonParser json, BatchColumn column, int row) throws IOException {
        double value =
                NumberInput.parseDouble(json.getTextCharacters(), json.getTextOffset(), json.getTextLength(), true);
        return Double.isFinite(value) && set(column, row, Double.doubleToRawLongBits(value));
    }

    private boolean trySetTime(JsonParser json, BatchColumn column, int row) throws IOException {
        int length = json.getTextLength();
        if (length < SHORTEST_TIME || length > LONGEST_TIME) {
            return false;
        }
        MutableDateTimeBuffer time = new MutableDateTimeBuffer();
        try {
            return ITU.parseLenient(json.getTextCharacters(), json.getTextOffset(), length, time) == length
                    && time.includesGranularity(Field.SECOND)
                    && time.hasOffset() == (this == TIMESTAMPTZ)
                    && ((NumberColumn) column)
                            .trySetMicros(row, time.toEpochSecond() * 1_000_000 + time.getNano() / 1000);
        } catch (DateTimeException | IllegalArgumentException anotherForm) {
            return false;
        }
    }

    private static boolean set(BatchColumn column, int row, long bits) {
        ((NumberColumn) column).setBits(row, bits);
        return true;
    }
}
