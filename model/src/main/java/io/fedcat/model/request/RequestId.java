package io.fedcat.model.request;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.fedcat.model.Limits;
import io.fedcat.model.error.ErrorCode;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Makes a request safe to retry. It is written {@code <born>-<nonce>}.
 *
 * <p>The catalog forgets outcomes in the order of their ids, and remembers how far it has got. So it can tell an id that
 * it may have forgotten from one that it has never seen, in bounded memory, and never applies a request twice.
 *
 * @param bornMs a recent reading of the catalog clock
 * @param nonce 1 to 64 letters, digits, hyphens and underscores that no other request uses
 */
public record RequestId(long bornMs, String nonce) implements Comparable<RequestId> {
    private static final Pattern NONCE = Pattern.compile("[\\w-]{1,64}");
    private static final Pattern TEXT = Pattern.compile("(\\d{1,18})-(.*)");

    public RequestId {
        Limits.notNegative("a request id's clock reading", bornMs);
        if (!NONCE.matcher(nonce).matches()) {
            throw ErrorCode.MALFORMED.exception("expected a nonce that matches %s; found '%.200s'", NONCE, nonce);
        }
    }

    public static RequestId random(long bornMs) {
        return new RequestId(bornMs, UUID.randomUUID().toString());
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static RequestId parse(String text) {
        Matcher id = TEXT.matcher(text);
        if (!id.matches()) {
            throw ErrorCode.MALFORMED.exception(
                    "expected a request id as <clock_ms from GET /v1/clock>-<nonce>; found '%.200s'", text);
        }
        return new RequestId(Long.parseLong(id.group(1)), id.group(2));
    }

    @Override
    public int compareTo(RequestId other) {
        return bornMs != other.bornMs ? Long.compare(bornMs, other.bornMs) : nonce.compareTo(other.nonce);
    }

    @JsonValue
    @Override
    public String toString() {
        return bornMs + "-" + nonce;
    }
}
