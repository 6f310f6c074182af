package io.fedcat.server.http;

import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import io.fedcat.server.query.Payload;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** Encodes a JSON reply of unknown size, and reserves memory for it as it grows. */
final class JsonReply extends OutputStream {
    private final ReplyMemory.Reservation memory;
    private final Buffer body = Buffer.buffer();

    private JsonReply(ReplyMemory.Reservation memory) {
        this.memory = memory;
    }

    /** @throws CatalogException as soon as the reply outgrows the memory that can be reserved */
    static Buffer encode(Object value, ReplyMemory.Reservation memory) {
        JsonReply reply = new JsonReply(memory);
        Json.write(value, reply);
        return reply.body;
    }

    /** Likewise, for JSON that a query writes. */
    static Buffer collect(Payload json, ReplyMemory.Reservation memory) {
        JsonReply reply = new JsonReply(memory);
        try {
            json.writeTo(reply);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return reply.body;
    }

    @Override
    public void write(int oneByte) {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int from, int length) {
        memory.growTo((long) body.length() + length);
        body.appendBytes(bytes, from, length);
    }
}
