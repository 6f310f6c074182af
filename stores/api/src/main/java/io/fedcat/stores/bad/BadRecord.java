package io.fedcat.stores.bad;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.RawRecord;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A record that did not fit its table, with where it was and why. */
public record BadRecord(Origin origin, String reason, RawRecord raw) {
    private static final int FORMAT = 1;

    public void write(ByteWriter out) {
        out.number(FORMAT).text(origin.source()).number(origin.lane()).number(origin.position());
        // A reason may quote half of a surrogate pair.
        out.bytes(reason.getBytes(UTF_8));
        writeBytes(out, raw.key());
        writeBytes(out, raw.value());
        out.number(raw.headers().size());
        for (RawRecord.Header header : raw.headers()) {
            out.bytes(header.name().getBytes(UTF_8));
            writeBytes(out, header.value());
        }
        out.flag(raw.timestampMs() >= 0);
        if (raw.timestampMs() >= 0) {
            out.number(raw.timestampMs());
        }
    }

    public static BadRecord read(ByteReader in) {
        long format = in.number();
        if (format != FORMAT) {
            throw new StoreException("expected a bad record of format %s; found %s".formatted(FORMAT, format));
        }
        Origin origin = new Origin(in.text(), in.upTo(Integer.MAX_VALUE), in.number());
        String reason = new String(in.bytes(), UTF_8);
        byte[] key = readBytes(in);
        byte[] value = readBytes(in);
        List<RawRecord.Header> headers = new ArrayList<>();
        for (long left = in.number(); left > 0; left--) {
            headers.add(new RawRecord.Header(new String(in.bytes(), UTF_8), readBytes(in)));
        }
        return new BadRecord(origin, reason, new RawRecord(key, value, headers, in.flag() ? in.number() : -1));
    }

    private static void writeBytes(ByteWriter out, byte @Nullable [] bytes) {
        out.flag(bytes != null);
        if (bytes != null) {
            out.bytes(bytes);
        }
    }

    private static byte @Nullable [] readBytes(ByteReader in) {
        return in.flag() ? in.bytes() : null;
    }
}
