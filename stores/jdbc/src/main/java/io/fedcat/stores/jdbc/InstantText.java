package io.fedcat.stores.jdbc;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;

/**
 * Writes instants exactly as {@link Instant#toString} does, which took two thirds of the time for staging a row. Neighbouring rows mostly
 * share their second, so only its fraction is written anew.
 */
final class InstantText {
    private static final int MICROS = 1_000_000;

    private long second = Long.MIN_VALUE;
    private byte[] bytes = {};
    private int lengthOfSecond;

    /** Returns how many of the {@link #bytes} are the text. */
    int write(long micros) {
        if (Math.floorDiv(micros, MICROS) != second) {
            second = Math.floorDiv(micros, MICROS);
            byte[] whole = Instant.ofEpochSecond(second).toString().getBytes(StandardCharsets.US_ASCII);
            lengthOfSecond = whole.length - "Z".length();
            bytes = Arrays.copyOf(whole, whole.length + ".000000".length());
        }
        int fraction = Math.floorMod(micros, MICROS);
        int end = lengthOfSecond;
        if (fraction > 0) {
            boolean isMillis = fraction % 1000 == 0;
            bytes[end] = '.';
            end += isMillis ? ".000".length() : ".000000".length();
            for (int at = end - 1, rest = isMillis ? fraction / 1000 : fraction;
                    at > lengthOfSecond;
                    at--, rest /= 10) {
                bytes[at] = (byte) ('0' + rest % 10);
            }
        }
        bytes[end] = 'Z';
        return end + 1;
    }

    byte[] bytes() {
        return bytes;
    }
}
