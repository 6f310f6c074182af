package io.fedcat.server.http;

import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.CheckedBytes;
import io.fedcat.model.delta.Lineage;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One version of a table, in each form that a client has asked for. A form is encoded once, when first needed. */
final class EncodedTable {
    private final Lineage lineage;
    private final LongConsumer onGrowth;
    private final Map<Long, CheckedBytes> forms = new HashMap<>(4);
    private final long tableBytes;
    private long bytes;
    private @Nullable TableJson json;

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
        CheckedBytes known = forms.get(choice.key());
        if (known != null) {
            return known.get();
        }
        byte[] encoding = choice.encode(scratch);
        forms.put(choice.key(), new CheckedBytes(encoding));
        grow(encoding.length);
        return encoding;
    }

    TableJson json(TableJson.Index shared) {
        if (json == null) {
            json = shared.of(lineage.table(), tableBytes);
            // Another thread may be the one that encodes it, so it is charged by an estimate.
            grow(TableJson.BYTES_PER_TABLE_BYTE * tableBytes);
        }
        return json;
    }

    private void grow(long more) {
        bytes += more;
        onGrowth.accept(more);
    }
}
