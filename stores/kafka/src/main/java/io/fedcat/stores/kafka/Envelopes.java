package io.fedcat.stores.kafka;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.Encoded;
import io.fedcat.data.row.Projection;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.LogField;
import io.fedcat.model.table.LogField.Format;
import io.fedcat.model.table.LogField.Part;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the columns that lie outside a record's value: in its key, its headers or its timestamp. One thread at a time may use it. */
final class Envelopes {
    private final Projection columns;
    private final int[] outside;
    private final boolean readsKey;

    /** For a key that names no schema, and for one that does. */
    private final InKey ofPlainKey;

    private final InKey ofNamedKey;

    /** The columns for which a key is decoded as a value is. */
    private record InKey(List<Integer> places, Projection columns, RecordDecoder decoder) {
        static InKey of(Projection all, WriterSchemas schemas, IntPredicate isDecoded) {
            List<Integer> places = IntStream.range(0, all.size())
                    .filter(column -> all.logFields().get(column).part() == Part.RECORD_KEY && isDecoded.test(column))
                    .boxed()
                    .toList();
            Projection some = all.inKey(places);
            return new InKey(places, some, new RecordDecoder(some, schemas, "key"));
        }
    }

    private Envelopes(Projection columns, int[] outside, WriterSchemas schemas) {
        this.columns = columns;
        this.outside = outside;
        this.readsKey = columns.logFields().stream().anyMatch(field -> field.part() == Part.RECORD_KEY);
        IntPredicate hasPath = column -> !columns.logFields().get(column).path().isEmpty();
        IntPredicate takesBytes = column -> columns.logFields().get(column).format() == Format.BIG_ENDIAN
                || columns.types().get(column).kind() == ColumnType.Kind.BINARY;
        this.ofPlainKey = InKey.of(columns, schemas, hasPath);
        this.ofNamedKey = InKey.of(columns, schemas, hasPath.or(takesBytes.negate()));
    }

    /** It is null if all the columns lie in the value. */
    static @Nullable Envelopes of(Projection columns, WriterSchemas schemas) {
        int[] outside = IntStream.range(0, columns.size())
                .filter(column -> columns.logFields().get(column).part() != Part.VALUE)
                .toArray();
        return outside.length == 0 ? null : new Envelopes(columns, outside, schemas);
    }

    /** By column, as {@link Projection#fit} takes them. */
    @Nullable
    Object[] valuesOf(KafkaRecord record) {
        return valuesOf(record, readsKey ? record.key() : null);
    }

    /** As if the record had this key. */
    @Nullable
    Object[] valuesOf(KafkaRecord record, byte @Nullable [] key) {
        @Nullable Object[] values = new Object[columns.size()];
        for (int column : outside) {
            LogField field = columns.logFields().get(column);
            if (field.part() == Part.RECORD_TIMESTAMP) {
                boolean isLong = columns.types().get(column).kind() == ColumnType.Kind.LONG;
                values[column] = record.timestampMs() < 0
                        ? null
                        : Encoded.of(record.timestampMs(), isLong ? Format.PLAIN : Format.EPOCH_MILLIS);
            } else {
                byte[] bytes = field.part() == Part.RECORD_KEY ? key : record.header(field.path());
                values[column] = bytes == null ? null : Encoded.of(new Encoded.Bytes(bytes), field.format());
            }
        }
        if (key != null && !ofNamedKey.places().isEmpty()) {
            decode(record, key, ofNamedKey.decoder().namesASchema(record, key) ? ofNamedKey : ofPlainKey, values);
        }
        return values;
    }

    boolean namesASchema(KafkaRecord record, byte[] key) {
        return ofNamedKey.decoder().namesASchema(record, key);
    }

    /** Of the key. It is false, too, if no column lies in a field of that. */
    boolean namesASchemaWithFields(KafkaRecord record) {
        byte[] key = record.key();
        return key != null
                && !ofPlainKey.places().isEmpty()
                && ofPlainKey.decoder().hasFields(record, key);
    }

    private static void decode(KafkaRecord record, byte[] key, InKey wanted, @Nullable Object[] values) {
        if (!wanted.places().isEmpty()) {
            Batch.Builder one = Batch.Builder.of(wanted.columns().types(), 1, 0);
            wanted.decoder().decode(record, key, 0, key.length, one);
            for (int i = 0; i < wanted.places().size(); i++) {
                values[wanted.places().get(i)] = one.column(i).get(0);
            }
        }
    }
}
