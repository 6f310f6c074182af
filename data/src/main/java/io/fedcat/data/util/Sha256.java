package io.fedcat.data.util;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The digest for whatever must not be forged. */
public final class Sha256 {

    private Sha256() {}

    public static byte[] of(byte[] bytes) {
        return of(bytes, 0, bytes.length);
    }

    public static byte[] of(byte[] bytes, int offset, int length) {
        MessageDigest digest = create();
        digest.update(bytes, offset, length);
        return digest.digest();
    }

    public static MessageDigest create() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }
}
