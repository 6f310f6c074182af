package io.fedcat.model;

import io.fedcat.model.error.ErrorCode;
import java.time.Duration;
import java.util.List;

/** The sizes that the catalog accepts. They keep any one request from exhausting a node. */
public final class Limits {
    public static final int REQUEST_BYTES = 4 << 20;

    /** Any reader may send a request about a pin. This is room for its two texts, with every character escaped. */
    public static final int PIN_REQUEST_BYTES = 16 << 10;

    /** Of an HTTP request. This is room for a JWT with 256 groups, whose names have 128 characters each. */
    public static final int HEADER_BYTES = 48 << 10;

    public static final int NOTE_BYTES = 1 << 20;
    public static final int NAME_LENGTH = 128;
    public static final int TEXT_LENGTH = 1024;
    /** Of the text that names an attached snapshot, which may hold its table's name mapping. */
    public static final int ATTACHED_SNAPSHOT_LENGTH = 128 << 10;

    public static final int CHANGES_PER_COMMIT = 1024;
    public static final int RANGES_PER_COMMIT = 2 * 65_536;
    public static final int DEFINED_BYTES_PER_COMMIT = 64 << 20;
    /** The fields that were set after a change's schema, summed over the changes of a commit. */
    public static final int NEWER_FIELDS_PER_COMMIT = 1_000_000;

    public static final int SOURCES_PER_TABLE = 16;
    public static final int ROW_STORES_EVER = 256;
    public static final int LOGS_EVER = 256;
    public static final int LANES_PER_SOURCE = 65_536;
    public static final int COLUMNS_PER_TABLE = 32_768;
    public static final int MANIFESTS_PER_SOURCE = 4096;
    public static final int DEAD_FILES = 1024;

    /** Those that one edit adds, or that its dead file holds. It keeps the sums from overflowing. */
    public static final long ROWS_PER_EDIT = 1L << 48;

    /** The lanes of a log, times its float columns that were widened and still have records from before that. */
    public static final int FLOAT_MARKS_PER_LOG = 4 * LANES_PER_SOURCE;

    public static final int TABLES_PER_CUT = 128;
    public static final int PINS = 10_000;
    public static final int PINS_PER_PRINCIPAL = 1000;
    public static final int ACCESS_KEYS = 100_000;
    public static final int GRANTS = 200_000;
    public static final int PAGE_SIZE = 1000;
    public static final long DEPARTED_FOR_MS = Duration.ofDays(7).toMillis();
    public static final long TTL_MS = Duration.ofDays(1).toMillis();

    /** A table remembers this many keys that have left its logs' mappings. Beyond that, it takes any key for one of them. */
    public static final int RETIRED_KEYS = 4096;

    /** A table remembers this many keys of dropped and remapped columns. Beyond that, no added column gets its name as its key. */
    public static final int ABANDONED_KEYS = 32_768;

    private Limits() {}

    /** The runs of lanes under all live claims. */
    public static int claimedRuns(FormatLevel level) {
        return level.has(FormatLevel.LEVEL_12) ? 8_000_000 : 1_000_000;
    }

    /** The sources that are remembered for a collector after their drop. */
    public static int departedSources(FormatLevel level) {
        return level.has(FormatLevel.LEVEL_12) ? 100_000 : 10_000;
    }

    /** Checks a name of a namespace, table, source or column. These are safe in paths, URLs and SQL. */
    public static String identifier(String what, String name) {
        boolean valid = !name.isEmpty() && name.length() <= NAME_LENGTH && !isDigit(name.charAt(0));
        for (int i = 0; valid && i < name.length(); i++) {
            valid = isWordCharacter(name.charAt(i));
        }
        if (!valid) {
            throw ErrorCode.MALFORMED.exception(
                    "expected %s of 1 to %d letters, digits and underscores, not starting with a digit; found '%.200s'",
                    what, NAME_LENGTH, name);
        }
        return name;
    }

    /** Checks free text, such as a location or a holder. It must survive a trip through UTF-8 and a terminal. */
    public static String text(String what, String text) {
        return text(what, text, TEXT_LENGTH);
    }

    public static String text(String what, String text, int longest) {
        if (text.isEmpty() || text.length() > longest) {
            throw ErrorCode.MALFORMED.exception(
                    "expected the length of %s from 1 to %d; found %d", what, longest, text.length());
        }
        for (int i = 0; i < text.length(); i += Character.charCount(text.codePointAt(i))) {
            int c = text.codePointAt(i);
            if (Character.isISOControl(c) || (c >= Character.MIN_SURROGATE && c <= Character.MAX_SURROGATE)) {
                throw ErrorCode.MALFORMED.exception(
                        "expected %s to be printable; found a control or broken character", what);
            }
        }
        return text;
    }

    public static long between(String what, long value, long least, long most) {
        if (value < least || value > most) {
            throw ErrorCode.MALFORMED.exception("expected %s from %d to %d; found %d", what, least, most, value);
        }
        return value;
    }

    public static long notNegative(String what, long value) {
        return between(what, value, 0, Long.MAX_VALUE);
    }

    /** Checks the size of a list that may not be empty, and returns an immutable copy. */
    public static <T> List<T> some(String what, List<T> items, int most) {
        if (items.isEmpty()) {
            throw ErrorCode.MALFORMED.exception("expected 1 to %d %s; found none", most, what);
        }
        atMost(what, items.size(), most);
        return List.copyOf(items);
    }

    public static void atMost(String what, long count, long most) {
        if (count > most) {
            throw ErrorCode.TOO_LARGE.exception("expected at most %d %s; found %d", most, what, count);
        }
    }

    public static boolean isWordCharacter(char c) {
        return c == '_' || isDigit(c) || (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z');
    }

    private static boolean isDigit(char c) {
        return c >= '0' && c <= '9';
    }
}
