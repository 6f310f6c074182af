package io.fedcat.stores.kafka;

import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.Projection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * Records in Avro, whose fields are the mapping's. A field with dots is a path through records and maps. Each writer's
 * schema is turned into steps once, which pass over the fields that no column reads, so their values cannot fail a
 * record. One thread at a time may use it.
 */
final class AvroRecords {
    /** Reads one value, and sets those of the columns that lie in it, as {@link Projection#fit} takes them. */
    private interface Step {
        void read(Decoder in, @Nullable Object[] values) throws IOException;
    }

    /** @param path what is left of the column's field, or null if the column is the value at hand */
    private record Wanted(int column, @Nullable String path) {}

    private final Projection columns;
    private final IdentityHashMap<Schema, Step> steps = new IdentityHashMap<>();
    private @Nullable BinaryDecoder bytes;

    AvroRecords(Projection columns) {
        this.columns = columns;
    }

    /** Adds the record in these bytes to a batch. */
    void decode(int lane, long position, Schema schema, byte[] value, int start, int length, Batch.Builder batch) {
        BinaryDecoder in = DecoderFactory.get().binaryDecoder(value, start, length, bytes);
        bytes = in;
        @Nullable Object[] values = new Object[columns.size()];
        try {
            steps.computeIfAbsent(schema, this::ofRoot).read(in, values);
            if (!in.isEnd()) {
                throw new IOException("more follows the record");
            }
        } catch (IOException | RuntimeException e) {
            // Avro reports bad bytes by exceptions of many kinds.
            throw columns.misfit(lane, position, "expected an Avro record of its schema; " + e);
        }
        columns.add(lane, position, values, batch);
        batch.countRead(length);
    }

    /** A bare string, say, would otherwise be a row of nulls. */
    private Step ofRoot(Schema schema) {
        if (schema.isUnion()) {
            return oneOf(schema.getTypes().stream().map(this::ofRoot).toList());
        }
        if (schema.getType() != Schema.Type.RECORD && schema.getType() != Schema.Type.NULL) {
            return (in, values) -> {
                throw new IOException(
                        "found a value of the type " + schema.getType().getName());
            };
        }
        return stepFor(
                schema,
                IntStream.range(0, columns.size())
                        .mapToObj(i -> new Wanted(i, columns.fields().get(i).name()))
                        .toList());
    }

    /** It ends for a recursive schema too, since each record takes a name off every path. */
    private static Step stepFor(Schema schema, List<Wanted> wanted) {
        if (wanted.isEmpty()) {
            return (in, values) -> AvroValues.skip(schema, in);
        }
        if (schema.isUnion()) {
            return oneOf(schema.getTypes().stream()
                    .map(branch -> stepFor(branch, wanted))
                    .toList());
        }
        if (schema.getType() == Schema.Type.RECORD && wanted.stream().allMatch(one -> one.path() != null)) {
            Step[] fields = schema.getFields().stream()
                    .map(field -> stepFor(field.schema(), within(field.name(), wanted)))
                    .toArray(Step[]::new);
            return (in, values) -> {
                for (Step field : fields) {
                    field.read(in, values);
                }
            };
        }
        AvroValues.Reader reader = AvroValues.readerOf(schema);
        Wanted[] all = wanted.toArray(Wanted[]::new);
        return (in, values) -> {
            Object value = reader.read(in);
            for (Wanted one : all) {
                values[one.column()] = AvroValues.plain(one.path() == null ? value : find(value, one.path()));
            }
        };
    }

    private static Step oneOf(List<Step> branches) {
        return (in, values) -> branches.get(in.readIndex()).read(in, values);
    }

    private static List<Wanted> within(String field, List<Wanted> wanted) {
        List<Wanted> inside = new ArrayList<>();
        for (Wanted one : wanted) {
            String path = one.path();
            if (field.equals(path)) {
                inside.add(new Wanted(one.column(), null));
            } else if (path != null && path.startsWith(field) && path.charAt(field.length()) == '.') {
                inside.add(new Wanted(one.column(), path.substring(field.length() + 1)));
            }
        }
        return inside;
    }

    /** A map's keys may hold dots themselves, so the whole path is tried first, and then each way to split it. */
    private static @Nullable Object find(@Nullable Object parent, String path) {
        Object found = child(parent, path);
        for (int dot = path.indexOf('.'); found == null && dot >= 0; dot = path.indexOf('.', dot + 1)) {
            Object nested = child(parent, path.substring(0, dot));
            found = nested == null ? null : find(nested, path.substring(dot + 1));
        }
        return found;
    }

    private static @Nullable Object child(@Nullable Object parent, String name) {
        if (parent instanceof GenericRecord record) {
            Schema.Field field = record.getSchema().getField(name);
            return field == null ? null : record.get(field.pos());
        }
        return parent instanceof Map<?, ?> map ? map.get(name) : null;
    }
}
