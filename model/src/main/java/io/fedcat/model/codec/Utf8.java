package io.fedcat.model.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import java.util.Arrays;

/** Strict UTF-8 decoding. The JDK's own would silently replace invalid bytes, and so change a client's text. */
public final class Utf8 {
    private static final char REPLACEMENT = '\uFFFD';

    private Utf8() {}

    /** @throws CatalogException {@code malformed} */
    public static String decode(byte[] bytes, int from, int to) {
        String text = new String(bytes, from, to - from, UTF_8);
        // Valid text may hold the replacement character too. Then it encodes to the same bytes again.
        if (text.indexOf(REPLACEMENT) >= 0) {
            byte[] again = text.getBytes(UTF_8);
            if (!Arrays.equals(again, 0, again.length, bytes, from, to)) {
                throw ErrorCode.MALFORMED.exception("expected text in UTF-8; found bytes that are not");
            }
        }
        return text;
    }
}
