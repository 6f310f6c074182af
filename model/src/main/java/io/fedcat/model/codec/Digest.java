package io.fedcat.model.codec;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Hashes for which nobody can make a second input. The replicated state holds them, so they must never change. */
public final class Digest {
    private Digest() {}

    public static byte[] sha256(byte[] bytes) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(bytes);
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("Every JDK has SHA-256", e);
        }
    }

    /** The first 64 bits of that. */
    public static long of(byte[] bytes) {
        return ByteBuffer.wrap(sha256(bytes)).getLong();
    }
}
