package io.fedcat.model.request;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.fedcat.model.codec.Json;
import java.util.Arrays;

/** An {@link Outcome} as JSON. Nearly all are of a saved commit, whose text differs in one number, so those need no parser. */
public final class OutcomeJson {
    private static final String BEFORE = "{\"outcome\":\"saved\",\"receipt\":{\"type\":\"committed\",\"version\":";
    private static final byte[] BEFORE_BYTES = BEFORE.getBytes(ISO_8859_1);
    private static final String AFTER = "}}";

    /** So many always fit in a long. */
    private static final int MOST_DIGITS = 18;

    private OutcomeJson() {}

    public static byte[] write(Outcome<?> outcome) {
        return outcome instanceof Outcome.Saved<?> saved && saved.receipt() instanceof Receipt.Committed commit
                ? (BEFORE + commit.version() + AFTER).getBytes(ISO_8859_1)
                : Json.write(outcome);
    }

    /** Reads a node's reply, which may have fields of a later release. */
    public static Outcome<?> read(byte[] json) {
        int first = BEFORE_BYTES.length;
        int end = json.length - AFTER.length();
        boolean usual = end > first
                && end - first <= MOST_DIGITS
                && json[end] == '}'
                && json[end + 1] == '}'
                && Arrays.equals(json, 0, first, BEFORE_BYTES, 0, first);
        long version = 0;
        for (int i = first; usual && i < end; i++) {
            usual = json[i] >= '0' && json[i] <= '9';
            version = 10 * version + (json[i] - '0');
        }
        return usual ? new Outcome.Saved<>(new Receipt.Committed(version)) : Json.readReply(json, Outcome.class);
    }
}
