package io.fedcat.model.request;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Json;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A request under its id, on its way to the log. It has been parsed, so no entry holds one that a replica cannot read.
 *
 * @param fingerprint of the request alone, to notice an id that is used for two
 * @param bytes the id, the kind and the request, as they are sent, forwarded and logged
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Submission(RequestId id, Request<?> request, int fingerprint, byte[] bytes) {
    private static final List<RequestKind> KINDS = List.of(RequestKind.values());

    /** The request is written out afresh, so that a retry which spaces or orders its JSON differently is the same. */
    public static Submission of(RequestId id, Request<?> request) {
        int kind = KINDS.indexOf(RequestKind.of(request));
        byte[] body = request instanceof Commit commit
                ? CommitCodec.write(new ByteWriter(), commit).toArray()
                : Json.write(request);
        Limits.atMost("bytes in a request", body.length, Limits.REQUEST_BYTES);
        byte[] bytes = new ByteWriter(body.length + 96)
                .number(id.bornMs())
                .text(id.nonce())
                .number(kind)
                .raw(body)
                .toArray();
        return new Submission(id, request, fingerprint(kind, body), bytes);
    }

    public static Submission decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        RequestId id = new RequestId(in.number(), in.text());
        int kind = in.upTo(KINDS.size() - 1);
        byte[] body = in.rest();
        Request<?> request = KINDS.get(kind) == RequestKind.COMMIT
                ? readCommit(body)
                : Json.read(body, KINDS.get(kind).type());
        return new Submission(id, request, fingerprint(kind, body), bytes);
    }

    private static Commit readCommit(byte[] body) {
        ByteReader in = new ByteReader(body);
        Commit commit = CommitCodec.read(in);
        Limits.between("the bytes after a commit", in.remaining(), 0, 0);
        return commit;
    }

    private static int fingerprint(int kind, byte[] body) {
        CRC32C crc = new CRC32C();
        crc.update(kind);
        crc.update(body);
        return (int) crc.getValue();
    }
}
