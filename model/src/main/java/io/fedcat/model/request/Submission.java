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
 * @param bytes the id, the kind and the JSON, as they are sent, forwarded and logged
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Submission(RequestId id, Request<?> request, int fingerprint, byte[] bytes) {
    private static final List<RequestKind> KINDS = List.of(RequestKind.values());

    /** The request is written out afresh, so that a retry which spaces or orders its JSON differently is the same. */
    public static Submission of(RequestId id, Request<?> request) {
        int kind = KINDS.indexOf(RequestKind.of(request));
        byte[] json = Json.write(request);
        Limits.atMost("bytes in a request", json.length, Limits.REQUEST_BYTES);
        byte[] bytes = new ByteWriter(json.length + 96)
                .text(id.toString())
                .number(kind)
                .bytes(json)
                .toArray();
        return new Submission(id, request, fingerprint(kind, json), bytes);
    }

    public static Submission decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        RequestId id = RequestId.parse(in.text());
        int kind = in.upTo(KINDS.size() - 1);
        byte[] json = in.bytes();
        return new Submission(id, Json.read(json, KINDS.get(kind).type()), fingerprint(kind, json), bytes);
    }

    private static int fingerprint(int kind, byte[] json) {
        CRC32C crc = new CRC32C();
        crc.update(kind);
        crc.update(json);
        return (int) crc.getValue();
    }
}
