package io.fedcat.model.request;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A request under its id, with the bytes that are sent, forwarded and logged for it.
 *
 * <p>The only way to make a submission is to decode those bytes. So the log cannot be given a request that a node is
 * unable to read back, or reads back as a different request.
 */
public final class Submission {
    private static final List<RequestKind> KINDS = List.of(RequestKind.values());

    /**
     * What tells a retry from a new request.
     *
     * @param fingerprint a checksum of the request alone, to notice an id that is used for two requests
     */
    public record Key(RequestId id, int fingerprint) {
        /** Reads the key without parsing the request, which therefore need not be valid. */
        public static Key of(byte[] submission) {
            ByteReader in = new ByteReader(submission);
            RequestId id = readId(in);
            CRC32C crc = new CRC32C();
            crc.update(submission, submission.length - in.remaining(), in.remaining());
            return new Key(id, (int) crc.getValue());
        }
    }

    private final Key key;
    private final Request<?> request;
    private final byte[] bytes;

    private Submission(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        RequestKind kind = readKind(in);
        Limits.atMost("bytes in a request", in.remaining(), kind.maxBytes());
        this.request = kind == RequestKind.COMMIT ? readCommit(in) : Json.read(in.rest(), kind.type());
        this.key = Key.of(bytes);
        this.bytes = bytes;
    }

    /** Writes the id, the kind and the request. A retry whose JSON was spaced or ordered differently gives the same bytes. */
    public static byte[] encode(RequestId id, Request<?> request) {
        byte[] body = request instanceof Commit commit
                ? CommitCodec.write(new ByteWriter(), commit).toArray()
                : Json.write(request);
        Limits.atMost("bytes in a request", body.length, Limits.REQUEST_BYTES);
        return new ByteWriter(body.length + 96)
                .number(id.bornMs())
                .text(id.nonce())
                .number(KINDS.indexOf(RequestKind.of(request)))
                .raw(body)
                .toArray();
    }

    /**
     * @param bytes must not be changed afterwards
     * @throws CatalogException if they are not a valid request
     */
    public static Submission decode(byte[] bytes) {
        return new Submission(bytes);
    }

    /** Encodes the request and decodes it again. The submission holds the decoded copy, not the argument. */
    public static Submission of(RequestId id, Request<?> request) {
        return decode(encode(id, request));
    }

    /** Reads an encoded submission only as far as its kind. */
    public static RequestKind readKind(ByteReader in) {
        in.number();
        in.skipText();
        return in.oneOf(KINDS);
    }

    public RequestId id() {
        return key.id();
    }

    public int fingerprint() {
        return key.fingerprint();
    }

    public Request<?> request() {
        return request;
    }

    /** The array is shared, and must not be changed. */
    public byte[] bytes() {
        return bytes;
    }

    private static RequestId readId(ByteReader in) {
        return new RequestId(in.number(), in.text());
    }

    private static Commit readCommit(ByteReader in) {
        Commit commit = CommitCodec.read(in);
        Limits.between("the bytes after a commit", in.remaining(), 0, 0);
        return commit;
    }
}
