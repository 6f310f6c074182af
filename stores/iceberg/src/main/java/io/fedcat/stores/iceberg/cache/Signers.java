package io.fedcat.stores.iceberg.cache;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.stores.iceberg.io.EmptyFile;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.parquet.Signatures;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.spec.NamedParameterSpec;
import java.security.spec.X509EncodedKeySpec;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.StreamSupport;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.SupportsPrefixOperations;
import org.jspecify.annotations.Nullable;

/**
 * The public keys of the processes that sign cached files, as the names of empty files in {@code signers}. That lies outside the cache, so a
 * key there belongs to someone who could change the stored files anyway. No private key leaves its process's memory, and to lose a public
 * one only makes a renderer read a log or a row store again.
 */
final class Signers implements Signatures.Verifier {
    private static final System.Logger LOG = System.getLogger(Signers.class.getName());
    private static final String ALGORITHM = "Ed25519";
    private static final int SIGNATURE_BYTES = 64;
    private static final Duration ENROL_EVERY = Duration.ofMinutes(1);

    /** Each process that writes adds one, and removes the oldest. */
    private static final int MOST_KEYS = 1000;

    private final SupportsPrefixOperations io;
    private final Layout layout;
    private final Pattern names;
    private final Set<String> found = ConcurrentHashMap.newKeySet();
    private @Nullable KeyPair keys;
    private @Nullable String ownName;
    private long enrolledAtNanos = System.nanoTime() - ENROL_EVERY.toNanos();

    /** @param ownPrefix of the cache's names, which is another after a restore */
    Signers(SupportsPrefixOperations io, Layout layout, String ownPrefix) {
        this.io = io;
        this.layout = layout;
        this.names = Pattern.compile(Pattern.quote(ownPrefix) + "\\d{19}-([0-9a-f]{88})");
    }

    /** @param prefix of the name of a file of the present version */
    Signatures.Signer signer(String prefix) {
        return digest -> {
            try {
                KeyPair own = keys();
                String name =
                        enrol(prefix + HexFormat.of().formatHex(own.getPublic().getEncoded()));
                if (name == null) {
                    return new byte[0];
                }
                Signature signature = Signature.getInstance(ALGORITHM);
                signature.initSign(own.getPrivate());
                signature.update(digest);
                return new ByteWriter()
                        .raw(signature.sign())
                        .raw(name.getBytes(StandardCharsets.US_ASCII))
                        .toArray();
            } catch (GeneralSecurityException e) {
                throw new StoreException("could not sign a cached file with " + ALGORITHM, e);
            }
        };
    }

    @Override
    public boolean isTrusted(byte[] digest, byte[] signed) {
        if (signed.length < SIGNATURE_BYTES) {
            return false;
        }
        Matcher name = names.matcher(
                new String(signed, SIGNATURE_BYTES, signed.length - SIGNATURE_BYTES, StandardCharsets.US_ASCII));
        if (!name.matches() || !(found.contains(name.group()) || exists(name.group()))) {
            return false;
        }
        if (found.size() > MOST_KEYS) {
            found.clear();
        }
        found.add(name.group());
        try {
            Signature signature = Signature.getInstance(ALGORITHM);
            signature.initVerify(KeyFactory.getInstance(ALGORITHM)
                    .generatePublic(new X509EncodedKeySpec(HexFormat.of().parseHex(name.group(1)))));
            signature.update(digest);
            return signature.verify(signed, 0, SIGNATURE_BYTES);
        } catch (GeneralSecurityException malformed) {
            return false;
        }
    }

    /** It also stops trusting the keys that are gone. */
    Set<String> list() {
        Set<String> present = new HashSet<>();
        try {
            io.listPrefix(layout.signers()).forEach(key -> present.add(Layout.nameOf(key.location())));
        } catch (RuntimeException e) {
            throw new StoreException("could not list " + layout.signers(), e);
        }
        found.retainAll(present);
        return present;
    }

    private synchronized KeyPair keys() throws GeneralSecurityException {
        if (keys == null) {
            KeyPairGenerator generator = KeyPairGenerator.getInstance(ALGORITHM);
            generator.initialize(NamedParameterSpec.ED25519, new SecureRandom());
            keys = generator.generateKeyPair();
        }
        return keys;
    }

    /** The name under which the store has this process's key, or null if it may not write there. */
    private synchronized @Nullable String enrol(String newName) {
        if (System.nanoTime() - enrolledAtNanos >= ENROL_EVERY.toNanos()) {
            enrolledAtNanos = System.nanoTime();
            try {
                if (ownName == null || !exists(ownName)) {
                    EmptyFile.create(io, layout.newSigner(newName));
                    ownName = newName;
                    StreamSupport.stream(io.listPrefix(layout.signers()).spliterator(), false)
                            .map(FileInfo::location)
                            .sorted(Comparator.reverseOrder())
                            .skip(MOST_KEYS)
                            .forEach(io::deleteFile);
                }
            } catch (RuntimeException e) {
                // Each FileIO has exceptions of its own.
                LOG.log(
                        System.Logger.Level.WARNING,
                        "Could not write to " + layout.signers()
                                + ", so movers may pass over this process's cached files: " + e);
            }
        }
        return ownName;
    }

    private boolean exists(String name) {
        try {
            return io.newInputFile(layout.signers() + name).exists();
        } catch (RuntimeException e) {
            throw new StoreException("could not look for " + layout.signers() + name, e);
        }
    }
}
