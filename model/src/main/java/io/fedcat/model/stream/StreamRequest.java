package io.fedcat.model.stream;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import java.util.List;

/**
 * A client's frame.
 *
 * @param id any number; the reply repeats it
 * @param wantsNodes whether the reply should list the nodes
 * @param body a list of {@link Wanted} for a cut; a {@link Submission}'s bytes for a write
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record StreamRequest(long id, Kind kind, boolean wantsNodes, byte[] body) {
    public enum Kind {
        CUT,
        WRITE
    }

    public static final int MAX_BYTES = Limits.REQUEST_BYTES + 1024;

    private static final List<Kind> KINDS = List.of(Kind.values());

    public static StreamRequest read(ByteReader frame) {
        return new StreamRequest(frame.number(), frame.oneOf(KINDS), frame.flag(), frame.rest());
    }

    /** Reads the fields before the body, which stays in the frame. The result's own body is empty. */
    public static StreamRequest readHead(ByteReader frame) {
        return new StreamRequest(frame.number(), frame.oneOf(KINDS), frame.flag(), new byte[0]);
    }

    public void write(ByteWriter out) {
        out.frame(frame ->
                frame.number(id).number(KINDS.indexOf(kind)).flag(wantsNodes).raw(body));
    }
}
