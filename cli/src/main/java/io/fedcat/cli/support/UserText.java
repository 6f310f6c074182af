package io.fedcat.cli.support;

import io.fedcat.model.codec.Utf8;
import io.fedcat.model.error.CatalogException;
import java.util.List;

/** Refuses input that could not be decoded. Using what is left of it would match or save the wrong text. */
public final class UserText {
    /** The character that the JVM and the terminal library put in place of bytes that they cannot decode. */
    private static final char REPLACEMENT = 0xFFFD;

    private UserText() {}

    /** Checks the arguments and fedcat's environment variables, which the JVM has decoded by the locale. */
    public static void checkInvocation(List<String> arguments) {
        for (int i = 0; i < arguments.size(); i++) {
            checkDecoded("argument " + (i + 1), arguments.get(i));
        }
        System.getenv().forEach((name, value) -> {
            if (name.startsWith("FEDCAT_")) {
                checkDecoded(name, value);
            }
        });
    }

    /** Checks text whose bytes are no longer to be had. The message leaves the text out, since it may be a secret. */
    public static void checkDecoded(String what, String text) {
        if (text.indexOf(REPLACEMENT) >= 0) {
            throw ExitCode.USAGE.failure(what + " could not be decoded, or holds U+FFFD. Give it in UTF-8, under an"
                    + " installed UTF-8 locale such as LC_ALL=C.UTF-8");
        }
    }

    /** Decodes a file or standard input, which are UTF-8 whatever the locale. */
    public static String decode(String what, byte[] bytes) {
        try {
            return Utf8.decode(bytes, 0, bytes.length);
        } catch (CatalogException e) {
            throw ExitCode.USAGE.failure("expected " + what + " in UTF-8; found other bytes. Convert it with iconv");
        }
    }
}
