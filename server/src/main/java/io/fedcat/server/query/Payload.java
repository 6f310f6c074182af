package io.fedcat.server.query;

import java.io.IOException;
import java.io.OutputStream;

/** The bytes of a reply, which may be too many to hold in memory at once. */
public interface Payload {
    /** Blocks until all the bytes are written, and leaves the stream open. */
    void writeTo(OutputStream out) throws IOException;
}
