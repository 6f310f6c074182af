package io.fedcat.data.row;

import com.fasterxml.jackson.core.io.NumberInput;
import io.fedcat.model.schema.ColumnType;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.util.HexFormat;
import java.util.UUID;

/** Sets a column's row from text without making an object, if that surely gives what {@link Values#fit} would. */
public final class TextShortcut {
    private static final int MOST_DIGITS = 18;
    private static final int DATE_LENGTH = 10;
    private static final int CLOCK_LENGTH = 8;
    private static final int UUID_LENGTH = 36;
    private static final int LONGEST_NUMBER = 40;
    private static final int MICRO_DIGITS = 6;
    private static final long NONE = Long.MIN_VALUE;

    private TextShortcut() {}

    /** If it returns false, the row is still to be set. */
    public static boolean trySet(String text, ColumnType.Kind kind, BatchColumn column, int row) {
        return switch (kind) {
            case BOOLEAN -> set(column, row, text.equals("true") ? 1 : text.equals("false") ? 0 : NONE);
            case INT -> {
                long value = digitsOf(text, -1);
                yield value == (int) value && set(column, row, value);
            }
            case LONG -> set(column, row, digitsOf(text, -1));
            case FLOAT, DOUBLE -> set(column, row, binaryOf(text, kind));
            case DECIMAL -> {
                int point = text.indexOf('.');
                long digits = digitsOf(text, point);
                yield digits != NONE && column.trySetDecimal(row, digits, point < 0 ? 0 : text.length() - point - 1);
            }
            case DATE -> text.length() == DATE_LENGTH && set(column, row, daysOf(text));
            case TIME -> set(column, row, microsOf(text, 0, text.length()));
            case TIMESTAMP -> trySetTimestamp(text, text.length(), 0, column, row);
            case TIMESTAMPTZ -> trySetInstant(text, column, row);
            case STRING -> ((BytesColumn) column).trySetAscii(row, text);
            case UUID -> trySetUuid(text, (BytesColumn) column, row);
            case BINARY, NESTED -> false;
        };
    }

    /** @param point where a character is to be passed over, or -1 */
    private static long digitsOf(String text, int point) {
        int first = text.startsWith("-") ? 1 : 0;
        int count = text.length() - first - (point < 0 ? 0 : 1);
        if (count < 1 || count > MOST_DIGITS + 1) {
            return NONE;
        }
        long value = 0;
        for (int i = first; i < text.length(); i++) {
            int digit = text.charAt(i) - '0';
            if (digit >= 0 && digit <= 9) {
                value = 10 * value + digit;
            } else if (i != point) {
                return NONE;
            }
        }
        // So few digits can overflow only into the sign.
        return value < 0 ? NONE : first == 0 ? value : -value;
    }

    private static long binaryOf(String text, ColumnType.Kind kind) {
        if (text.length() > LONGEST_NUMBER || !Values.isNumeral(text)) {
            return NONE;
        }
        try {
            if (kind == ColumnType.Kind.FLOAT) {
                float value = NumberInput.parseFloat(text, true);
                return Float.isFinite(value) ? Float.floatToRawIntBits(value) : NONE;
            }
            double value = NumberInput.parseDouble(text, true);
            return Double.isFinite(value) ? Double.doubleToRawLongBits(value) : NONE;
        } catch (NumberFormatException anotherForm) {
            return NONE;
        }
    }

    /** For an offset of Z, +01 or +01:00. */
    private static boolean trySetInstant(String text, BatchColumn column, int row) {
        int length = text.length();
        if (length <= DATE_LENGTH + 1 + CLOCK_LENGTH) {
            return false;
        }
        if (text.charAt(length - 1) == 'Z') {
            return trySetTimestamp(text, length - 1, 0, column, row);
        }
        boolean hasMinutes = text.charAt(length - 3) == ':';
        int end = length - (hasMinutes ? 6 : 3);
        int hours = pairAt(text, end + 1, 17);
        int minutes = hasMinutes ? pairAt(text, length - 2, 59) : 0;
        char sign = text.charAt(end);
        return (hours | minutes) >= 0
                && (sign == '+' || (sign == '-' && hours > 0))
                && trySetTimestamp(
                        text, end, (sign == '+' ? 60_000_000L : -60_000_000L) * (60 * hours + minutes), column, row);
    }

    private static boolean trySetTimestamp(String text, int end, long offsetMicros, BatchColumn column, int row) {
        long micros = microsOf(text, DATE_LENGTH + 1, end);
        if (micros == NONE || (text.charAt(DATE_LENGTH) != ' ' && text.charAt(DATE_LENGTH) != 'T')) {
            return false;
        }
        long days = daysOf(text);
        return days != NONE
                && ((NumberColumn) column)
                        .trySetMicros(row, days * NumberColumn.MICROS_PER_DAY + micros - offsetMicros);
    }

    private static long daysOf(String text) {
        int century = pairAt(text, 0, 99);
        int ofCentury = pairAt(text, 2, 99);
        int month = pairAt(text, 5, 12);
        int day = pairAt(text, 8, 31);
        int year = 100 * century + ofCentury;
        boolean isDate = (century | ofCentury) > 0
                && month > 0
                && day > 0
                && text.charAt(4) == '-'
                && text.charAt(7) == '-'
                && (day <= 28 || day <= Month.of(month).length(Year.isLeap(year)));
        return isDate ? LocalDate.of(year, month, day).toEpochDay() : NONE;
    }

    private static long microsOf(String text, int start, int end) {
        int fractionDigits = end - start - CLOCK_LENGTH - 1;
        if (fractionDigits < -1
                || fractionDigits == 0
                || fractionDigits > MICRO_DIGITS
                || text.charAt(start + 2) != ':'
                || text.charAt(start + 5) != ':'
                || (fractionDigits > 0 && text.charAt(start + CLOCK_LENGTH) != '.')) {
            return NONE;
        }
        int hours = pairAt(text, start, 23);
        int minutes = pairAt(text, start + 3, 59);
        int seconds = pairAt(text, start + 6, 59);
        long micros = 3600L * hours + 60L * minutes + seconds;
        for (int i = 0; i < MICRO_DIGITS; i++) {
            int digit = i < fractionDigits ? text.charAt(start + CLOCK_LENGTH + 1 + i) - '0' : 0;
            if (digit < 0 || digit > 9) {
                return NONE;
            }
            micros = 10 * micros + digit;
        }
        return (hours | minutes | seconds) < 0 ? NONE : micros;
    }

    /** Two digits as a number, or -1. */
    private static int pairAt(String text, int at, int most) {
        int tens = text.charAt(at) - '0';
        int ones = text.charAt(at + 1) - '0';
        return (tens | ones) < 0 || ones > 9 || 10 * tens + ones > most ? -1 : 10 * tens + ones;
    }

    private static boolean trySetUuid(String text, BytesColumn column, int row) {
        if (text.length() != UUID_LENGTH) {
            return false;
        }
        for (int i = 0; i < UUID_LENGTH; i++) {
            char c = text.charAt(i);
            if ((i == 8 || i == 13 || i == 18 || i == 23) ? c != '-' : !HexFormat.isHexDigit(c)) {
                return false;
            }
        }
        UUID value = UUID.fromString(text);
        column.setHalves(row, value.getMostSignificantBits(), value.getLeastSignificantBits());
        return true;
    }

    private static boolean set(BatchColumn column, int row, long bits) {
        ((NumberColumn) column).setBits(row, bits);
        return bits != NONE;
    }
}
