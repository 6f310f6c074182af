package io.fedcat.stores.parquet;

import io.fedcat.data.util.Sha256;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.CatalogException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Signs what a file is said to hold, together with its footer and a digest of each of its parts. That lies in the file's tail, between its
 * {@link Checksums} and its footer, where no other reader looks.
 */
public final class Signatures {
    /** Gives a digest's signature, or no bytes if it cannot sign. */
    public interface Signer {
        byte[] sign(byte[] digest);
    }

    public interface Verifier {
        boolean isTrusted(byte[] digest, byte[] signature);
    }

    /**
     * @param digest of all that was signed, in hexadecimal
     * @param digests by the start of each part after the first, which is Parquet's magic number
     */
    record Verified(String digest, ByteBuffer statement, SortedMap<Long, ByteBuffer> digests) {
        /** Whether a part before the tail was signed with the bytes that begin at this offset. */
        boolean has(Checksums.Part part, byte[] bytes, int offset) {
            return (part.start() == 0 && part.length() == ParquetFooter.MAGIC_BYTES)
                    || ByteBuffer.wrap(Sha256.of(bytes, offset, part.length())).equals(digests.get(part.start()));
        }
    }

    private Signatures() {}

    /** What takes the footer's place in the tail. */
    static byte[] before(byte[] footer, byte[] statement, Map<Long, byte[]> digests, Signer signer) {
        byte[] signed = new ByteWriter()
                .bytes(statement)
                .list(
                        digests.entrySet(),
                        (out, part) -> out.number(part.getKey()).bytes(part.getValue()))
                .raw(footer)
                .toArray();
        byte[] signature = signer.sign(Sha256.of(signed));
        return signature.length == 0
                ? footer
                : new ByteWriter().bytes(signature).raw(signed).toArray();
    }

    /** Empty for a tail that nobody whom the verifier trusts has signed as it is. */
    static Optional<Verified> in(byte[] tail, Verifier verifier) {
        byte[] rest = Checksums.afterParts(tail);
        try {
            ByteReader in = new ByteReader(rest);
            byte[] signature = in.bytes();
            byte[] signed = Arrays.copyOfRange(rest, rest.length - in.remaining(), rest.length);
            byte[] digest = Sha256.of(signed);
            if (!verifier.isTrusted(digest, signature)) {
                return Optional.empty();
            }
            return Optional.of(new Verified(
                    HexFormat.of().formatHex(digest),
                    ByteBuffer.wrap(in.bytes()),
                    in.list(same -> Map.entry(in.number(), ByteBuffer.wrap(in.bytes()))).stream()
                            .collect(Collectors.toMap(
                                    Map.Entry::getKey, Map.Entry::getValue, (one, other) -> one, TreeMap::new))));
        } catch (CatalogException onlyAFooter) {
            return Optional.empty();
        }
    }
}
