package io.fedcat.workers.ingest;

import io.fedcat.data.row.Values;
import io.fedcat.data.util.Sha256;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Reads an input a batch at a time, and knows the digests of all that it has read. */
final class Input {
    private final Iterator<? extends List<? extends Map<String, ?>>> batches;
    private final long skipped;
    private final Supplier<Schema> schema;
    private Batch batch = new Batch(List.of(), 0, 0);
    private Digests digests = new Digests(0, "", "");

    /** @param schema gives the present one */
    Input(Iterator<? extends List<? extends Map<String, ?>>> batches, long skipped, Supplier<Schema> schema) {
        this.batches = batches;
        this.skipped = skipped;
        this.schema = schema;
    }

    /** Reads the next batch, and returns whether there was one. */
    boolean advance() {
        if (!batches.hasNext()) {
            return false;
        }
        batch = new Batch(batches.next(), skipped, digests.rows());
        Schema now = schema.get();
        Map<String, String> ids = new HashMap<>();
        digests = new Digests(
                digests.rows() + batch.rows().size(),
                digest(digests.byName(), name -> name),
                digest(digests.byId(), name -> ids.computeIfAbsent(name, unknown -> idOf(name, now))));
        return true;
    }

    /** Reads as far as an earlier run's input went, and returns whether this one is the same up to there. */
    boolean advanceTo(Digests earlier) {
        boolean more = true;
        while (more && digests.rows() < earlier.rows()) {
            more = advance();
        }
        return digests.matches(earlier);
    }

    boolean hasMore() {
        return batches.hasNext();
    }

    /** The batch that was read last. */
    Batch batch() {
        return batch;
    }

    Digests digests() {
        return digests;
    }

    long skipped() {
        return skipped;
    }

    /** A value as the user gave it, so that no change of its column's type alters a digest. */
    static String textOf(Object value) {
        return Values.text(value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value);
    }

    private static String idOf(String name, Schema schema) {
        return schema.find(name).map(Column::id).map(String::valueOf).orElse("?" + name);
    }

    /** A null is left out, since it means the same as no value. Each text follows its length, so that none can pass for two. */
    private String digest(String before, UnaryOperator<String> labelOf) {
        MessageDigest digest = Sha256.create();
        digest.update(before.getBytes(StandardCharsets.UTF_8));
        for (Map<String, ?> row : batch.rows()) {
            SortedMap<String, String> values = new TreeMap<>();
            row.forEach((name, value) -> {
                if (value != null) {
                    values.put(labelOf.apply(name), textOf(value));
                }
            });
            StringBuilder line = new StringBuilder();
            values.forEach((label, text) -> {
                line.append(label.length()).append(':').append(label);
                line.append(text.length()).append(':').append(text);
            });
            digest.update(line.append('\n').toString().getBytes(StandardCharsets.UTF_8));
        }
        return HexFormat.of().formatHex(digest.digest());
    }
}
