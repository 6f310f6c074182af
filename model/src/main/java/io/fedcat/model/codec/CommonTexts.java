package io.fedcat.model.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/** Some short texts that were read lately. Threads may race for a place, since a string is immutable and is compared before use. */
final class CommonTexts {
    private static final int LONGEST = 64;
    private static final @Nullable String[] RECENT = new String[1 << 14];

    private CommonTexts() {}

    static String of(byte[] bytes, int from, int to) {
        if (to - from > LONGEST) {
            return new String(bytes, from, to - from, UTF_8);
        }
        int hash = 0;
        for (int i = from; i < to; i++) {
            hash = 31 * hash + bytes[i];
        }
        int place = (hash ^ (hash >>> 14)) & (RECENT.length - 1);
        String text = RECENT[place];
        if (text == null || !isAsciiOf(text, bytes, from, to)) {
            text = new String(bytes, from, to - from, UTF_8);
            RECENT[place] = text;
        }
        return text;
    }

    private static boolean isAsciiOf(String text, byte[] bytes, int from, int to) {
        boolean same = text.length() == to - from;
        for (int i = from; same && i < to; i++) {
            same = text.charAt(i - from) == bytes[i];
        }
        return same;
    }
}
