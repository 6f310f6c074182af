package io.fedcat.model.table;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.error.ErrorCode;
import java.security.SecureRandom;
import java.util.HexFormat;

/**
 * The identity of a catalog: 64 random bits, written as 16 hexadecimal digits. A cluster's first leader draws it, and a
 * backup carries it. Stores keep each catalog's data under this id, because the cluster id in a node's configuration is
 * chosen by an operator, who may use it twice.
 */
public record CatalogId(long bits) {
    /** The id of a catalog that has had no leader yet. No store accepts it. */
    @Omittable.Empty
    public static final CatalogId NONE = new CatalogId(0);

    private static final SecureRandom RANDOM = new SecureRandom();

    public static CatalogId random() {
        long bits = RANDOM.nextLong();
        return bits == 0 ? random() : new CatalogId(bits);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static CatalogId parse(String text) {
        if (text.length() != 16 || !text.chars().allMatch(HexFormat::isHexDigit)) {
            throw ErrorCode.MALFORMED.exception("expected a catalog id of 16 hexadecimal digits; found '%.200s'", text);
        }
        return new CatalogId(HexFormat.fromHexDigitsToLong(text));
    }

    @JsonValue
    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(bits);
    }
}
