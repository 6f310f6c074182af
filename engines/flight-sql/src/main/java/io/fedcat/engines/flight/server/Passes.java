package io.fedcat.engines.flight.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.grpc.Attributes;
import io.grpc.ServerCall;
import io.grpc.ServerTransportFilter;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Optional;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Java's ADBC driver sends no header when it runs or closes a prepared statement. So the statement's handle gets a pass: the credential that
 * prepared it, sealed under a key of that one connection. A handle that leaks is of no use on another. And a stranger who shares the
 * connection, behind a proxy, has no pass.
 */
final class Passes {
    private static final Attributes.Key<Passes> OF_CONNECTION = Attributes.Key.create("fedcat-passes");
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final int KEY_BYTES = 32;
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BYTES = 16;

    static final ServerTransportFilter FOR_EACH_CONNECTION = new ServerTransportFilter() {
        @Override
        public Attributes transportReady(Attributes attributes) {
            return attributes.toBuilder().set(OF_CONNECTION, new Passes()).build();
        }
    };

    private final SecretKeySpec key = new SecretKeySpec(random(KEY_BYTES), "AES");
    private volatile @Nullable String lastPrincipal;

    static Passes of(ServerCall<?, ?> call) {
        return requireNonNull(call.getAttributes().get(OF_CONNECTION));
    }

    /** Who was last given one, if anybody was. */
    Optional<String> lastPrincipal() {
        return Optional.ofNullable(lastPrincipal);
    }

    String issue(Callers.Authenticated caller) {
        lastPrincipal = caller.principal();
        byte[] nonce = random(NONCE_BYTES);
        try {
            byte[] sealed = cipher(Cipher.ENCRYPT_MODE, nonce)
                    .doFinal(caller.credential().getBytes(UTF_8));
            return Base64.getEncoder()
                    .encodeToString(ByteBuffer.allocate(NONCE_BYTES + sealed.length)
                            .put(nonce)
                            .put(sealed)
                            .array());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Every JDK has AES-GCM", e);
        }
    }

    Optional<String> credentialIn(String pass) {
        try {
            byte[] bytes = Base64.getDecoder().decode(pass);
            return bytes.length < NONCE_BYTES + TAG_BYTES
                    ? Optional.empty()
                    : Optional.of(new String(
                            cipher(Cipher.DECRYPT_MODE, bytes).doFinal(bytes, NONCE_BYTES, bytes.length - NONCE_BYTES),
                            UTF_8));
        } catch (GeneralSecurityException | IllegalArgumentException forged) {
            return Optional.empty();
        }
    }

    private static byte[] random(int length) {
        byte[] bytes = new byte[length];
        RANDOM.nextBytes(bytes);
        return bytes;
    }

    private Cipher cipher(int mode, byte[] nonce) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce, 0, NONCE_BYTES));
        return cipher;
    }
}
