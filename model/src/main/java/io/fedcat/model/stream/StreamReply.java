package io.fedcat.model.stream;

import io.fedcat.model.Headers;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;

/**
 * A node's frame. Its status and body are those of the same request over HTTP.
 *
 * @param hints what HTTP sends as headers
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record StreamReply(long id, int status, Hints hints, byte[] body) {
    public static final int MAX_BYTES = 1 << 29;

    /** The values of the {@link Headers} of the same names; 0 or empty where there is none. */
    public record Hints(long clockMs, String leader, String nodes) {
        public static final Hints NONE = new Hints(0, "", "");
    }

    public static StreamReply read(ByteReader frame) {
        return new StreamReply(
                frame.number(),
                frame.upTo(599),
                frame.flag() ? new Hints(frame.number(), frame.text(), frame.text()) : Hints.NONE,
                frame.rest());
    }

    public void write(ByteWriter out) {
        out.frame(frame -> head(frame, id, status, hints).raw(body));
    }

    /** Writes what precedes the body, for a node that then writes the body in place. */
    public static ByteWriter head(ByteWriter frame, long id, int status, Hints hints) {
        boolean hinted = !hints.equals(Hints.NONE);
        frame.number(id).number(status).flag(hinted);
        return hinted ? frame.number(hints.clockMs).text(hints.leader).text(hints.nodes) : frame;
    }
}
