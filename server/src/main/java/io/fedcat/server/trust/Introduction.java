package io.fedcat.server.trust;

import io.fedcat.model.cluster.SecurityConfig;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.server.storage.Position;
import io.fedcat.server.tls.TlsMaterial;
import java.security.GeneralSecurityException;
import java.util.Comparator;
import java.util.List;

/**
 * A voter's signed word on who the voters were when its log ended at a position. It outlives the signer's process.
 *
 * @param signedAtMs only orders one signer's words at one position, as after its certificate was renewed
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared by equals.
record Introduction(String signer, Position position, long signedAtMs, List<String> voters, byte[] seal) {
    static final Comparator<Introduction> BY_AGE =
            Comparator.comparing(Introduction::position).thenComparingLong(Introduction::signedAtMs);

    static Introduction sign(String cluster, TlsMaterial tls, String signer, Position position, List<String> voters)
            throws GeneralSecurityException {
        Introduction draft = new Introduction(signer, position, System.currentTimeMillis(), voters, new byte[0]);
        return new Introduction(signer, position, draft.signedAtMs, voters, tls.seal(draft.signedText(cluster)));
    }

    static Introduction read(ByteReader in) {
        return new Introduction(in.text(), Position.read(in), in.number(), in.list(ByteReader::text), in.bytes());
    }

    void write(ByteWriter out) {
        writeWords(out).bytes(seal);
    }

    boolean isGenuine(String cluster, TlsMaterial tls) {
        return tls.isSealedBy(SecurityConfig.nodeUri(cluster, signer), signedText(cluster), seal);
    }

    /** Its start sets it apart from all that TLS signs with the same key. */
    private byte[] signedText(String cluster) {
        return writeWords(new ByteWriter().text("fedcat introduction").text(cluster))
                .toArray();
    }

    private ByteWriter writeWords(ByteWriter out) {
        position.write(out.text(signer));
        return out.number(signedAtMs).list(voters, ByteWriter::text);
    }
}
