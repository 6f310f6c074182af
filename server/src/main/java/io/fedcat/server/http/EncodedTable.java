package io.fedcat.server.http;

import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Json;
import io.fedcat.model.delta.Lineage;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** One version of a table, in each form that a client has asked for. A form is encoded once, when first needed. */
final class EncodedTable {
    /** No {@link Lineage.Choice} has either of these keys. */
    private static final long JSON = Long.MIN_VALUE;

    private static final long COMPRESSED_JSON = JSON + 1;

    private final Lineage lineage;
    private final LongConsumer onGrowth;
    private final Map<Long, byte[]> forms = new HashMap<>(4);
    private final long tableBytes;
    private long bytes;

    EncodedTable(Lineage lineage, LongConsumer onGrowth) {
        this.lineage = lineage;
        this.onGrowth = onGrowth;
        this.tableBytes = Lineage.bytesOf(lineage.table());
        grow(tableBytes + lineage.earlierBytes());
    }

    boolean isSmall() {
        return tableBytes <= ReplyMemory.SMALL_REPLY_BYTES;
    }

    Lineage lineage() {
        return lineage;
    }

    long bytes() {
        return bytes;
    }

    byte[] forHolderOf(long held, ByteWriter scratch) {
        Lineage.Choice choice = lineage.forHolderOf(held);
        return once(choice.key(), () -> choice.encode(scratch));
    }

    byte[] json() {
        return once(JSON, () -> Json.write(lineage.table()));
    }

    /** Whether an earlier request has asked for this version's JSON, so that more are likely to. */
    boolean isShared() {
        return forms.containsKey(JSON);
    }

    /** The JSON after its opening brace, for a {@link GzipSplicer}. */
    byte[] compressedJson() {
        return once(COMPRESSED_JSON, () -> GzipSplicer.compress(json(), 1));
    }

    private byte[] once(long form, Supplier<byte[]> encode) {
        byte[] encoding = forms.get(form);
        if (encoding == null) {
            encoding = encode.get();
            forms.put(form, encoding);
            grow(encoding.length);
        }
        return encoding;
    }

    private void grow(long more) {
        bytes += more;
        onGrowth.accept(more);
    }
}
