package io.fedcat.model.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.codec.Digest;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * The text that a client shows for an {@link AccessKey}. Whoever makes it sends the catalog only its hash. It holds 256
 * random bits, so the hash needs no salt and need not be slow.
 */
public record Secret(String text) {
    /** It tells a key from a JWT, and lets a scanner find one that has leaked. */
    private static final String PREFIX = "fedcat_key_";

    private static final Pattern FORM = Pattern.compile(PREFIX + "[\\w-]{43}");

    public static Secret random() {
        byte[] bits = new byte[32];
        new SecureRandom().nextBytes(bits);
        return new Secret(PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(bits));
    }

    public static boolean hasForm(String credential) {
        return FORM.matcher(credential).matches();
    }

    public String sha256() {
        return HexFormat.of().formatHex(Digest.sha256(text.getBytes(UTF_8)));
    }

    /** A key for it that never expires. */
    public AccessKey keyFor(String principal) {
        return new AccessKey(sha256(), principal, 0);
    }

    @Override
    public String toString() {
        return "the secret of key " + AccessKey.idOf(sha256());
    }
}
