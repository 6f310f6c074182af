package io.fedcat.stores.kafka;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.error.UnreadableRecordException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.ChangeRecords;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.StatedFields;
import io.fedcat.model.table.LogField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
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
        void read(Decoder in, @Nullable Object[] values, Batch.Builder batch) throws IOException;
    }

    /** @param path what is left of the column's field, or null if the column is the value at hand */
    private record Wanted(int column, @Nullable String path) {}

    /** Making one searches the class path, which would cost more than decoding a small round. */
    private static final GenericData DATA = new GenericData();

    private final Projection columns;

    /** By the columns that they pass over, since those were added after the record. */
    private final Map<BitSet, IdentityHashMap<Schema, Step>> steps = new HashMap<>();

    private final IdentityHashMap<Schema, StatedFields> stated = new IdentityHashMap<>();

    private @Nullable BinaryDecoder bytes;

    AvroRecords(Projection columns) {
        this.columns = columns;
    }

    /** Adds the record in these bytes to a batch. */
    void decode(
            int lane,
            long position,
            Schema schema,
            Renames renames,
            byte[] value,
            int start,
            int length,
            @Nullable Object @Nullable [] outside,
            Batch.Builder batch) {
        BinaryDecoder in = DecoderFactory.get().binaryDecoder(value, start, length, bytes);
        bytes = in;
        @Nullable Object[] values = outside == null ? new Object[columns.size()] : outside;
        try {
            BitSet later = columns.addedAfter(lane, position);
            steps.computeIfAbsent(later, unseen -> new IdentityHashMap<>())
                    .computeIfAbsent(schema, unseen -> ofRoot(schema, later, renames))
                    .read(in, values, batch);
            if (!in.isEnd()) {
                throw new IOException("more follows the record");
            }
            ChangeRecords changes = columns.changes();
            if (changes != null && changes.heedsSchemas()) {
                AvroEnvelope envelope = new AvroEnvelope(schema, DATA);
                changes.heed(
                        stated.computeIfAbsent(schema, unseen -> changes.statedBy(envelope)),
                        lane,
                        position,
                        values,
                        () -> envelope.defaultsIn(value, start, length));
            }
        } catch (MisfitException e) {
            throw e;
        } catch (StoreException ofTheRegistry) {
            throw new UnreadableRecordException(lane, position, ofTheRegistry);
        } catch (IOException | RuntimeException e) {
            // Avro reports bad bytes by exceptions of many kinds.
            throw columns.misfit(lane, position, "expected an Avro record of its schema; " + e);
        }
        columns.add(lane, position, values, batch, true);
        batch.countRead(length);
    }

    /** A bare string, say, would otherwise be a row of nulls. */
    private Step ofRoot(Schema schema, BitSet later, Renames renames) {
        renames.requireVersionsIfTwoColumnsShareAField();
        if (schema.isUnion()) {
            return oneOf(schema.getTypes().stream()
                    .map(branch -> ofRoot(branch, later, renames))
                    .toList());
        }
        List<Wanted> wanted = IntStream.range(0, columns.size())
                .filter(i -> columns.logFields().get(i).part() == LogField.Part.VALUE
                        && !later.get(i)
                        && columns.logFields().get(i).format() != LogField.Format.RECORD_REST)
                .mapToObj(i -> new Wanted(
                        i,
                        columns.logFields().get(i).path().isEmpty()
                                ? null
                                : columns.columns().get(i).id() == 0
                                        ? columns.logFields().get(i).path()
                                        : renames.pathIn(
                                                schema,
                                                columns.logFields().get(i).path())))
                .toList();
        boolean isWantedWhole = !wanted.isEmpty() && wanted.stream().allMatch(one -> one.path() == null);
        if (schema.getType() != Schema.Type.RECORD && schema.getType() != Schema.Type.NULL && !isWantedWhole) {
            return (in, values, batch) -> {
                throw new IOException(
                        "found a value of the type " + schema.getType().getName());
            };
        }
        return stepFor(schema, wanted, renames);
    }

    /** It ends for a recursive schema too, since each record takes a name off every path. */
    private Step stepFor(Schema schema, List<Wanted> wanted, Renames renames) {
        if (wanted.isEmpty()) {
            return (in, values, batch) -> AvroValues.skip(schema, in);
        }
        if (schema.isUnion()) {
            return oneOf(schema.getTypes().stream()
                    .map(branch -> stepFor(branch, wanted, renames))
                    .toList());
        }
        if (schema.getType() == Schema.Type.RECORD && wanted.stream().allMatch(one -> one.path() != null)) {
            Step[] fields = schema.getFields().stream()
                    .map(field -> stepFor(field.schema(), within(field.name(), wanted), renames))
                    .toArray(Step[]::new);
            return (in, values, batch) -> {
                for (Step field : fields) {
                    field.read(in, values, batch);
                }
            };
        }
        int first = wanted.get(0).column();
        AvroColumns.Shortcut shortcut = wanted.size() == 1 && wanted.get(0).path() == null
                ? AvroColumns.shortcut(schema, columns, first)
                : null;
        if (shortcut != null) {
            return (in, values, batch) -> values[first] = shortcut.read(in, batch.column(first), batch.row());
        }
        AvroValues.Reader reader = AvroValues.readerOf(schema);
        Wanted[] all = wanted.toArray(Wanted[]::new);
        List<UnaryOperator<@Nullable Object>> adapters = wanted.stream()
                .map(one -> AvroColumns.adapter(schemaAt(schema, one.path()), columns, one.column(), renames))
                .toList();
        return (in, values, batch) -> {
            Object value = reader.read(in);
            for (int i = 0; i < all.length; i++) {
                String path = all[i].path();
                values[all[i].column()] = adapters.get(i).apply(path == null ? value : find(value, path));
            }
        };
    }

    /** The schema at the end of a path, as far as records, maps and unions with null decide it. */
    static Schema schemaAt(Schema schema, @Nullable String path) {
        if (schema.isUnion()) {
            List<Schema> branches = schema.getTypes().stream()
                    .filter(branch -> !branch.isNullable())
                    .toList();
            return branches.size() == 1 ? schemaAt(branches.get(0), path) : schema;
        }
        if (path == null) {
            return schema;
        }
        Schema none = Schema.create(Schema.Type.NULL);
        for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
            Schema inner = childOf(schema, path.substring(0, dot));
            Schema found = inner == null ? none : schemaAt(inner, path.substring(dot + 1));
            if (found.getType() != Schema.Type.NULL) {
                return found;
            }
        }
        // A map's key may hold dots itself.
        return schemaAt(Objects.requireNonNullElse(childOf(schema, path), none), null);
    }

    private static @Nullable Schema childOf(Schema parent, String name) {
        Schema.Field field = parent.getType() == Schema.Type.RECORD ? parent.getField(name) : null;
        return parent.getType() == Schema.Type.MAP ? parent.getValueType() : field == null ? null : field.schema();
    }

    private static Step oneOf(List<Step> branches) {
        return (in, values, batch) -> branches.get(in.readIndex()).read(in, values, batch);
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
    static @Nullable Object find(@Nullable Object parent, String path) {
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
