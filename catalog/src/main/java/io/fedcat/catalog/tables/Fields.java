package io.fedcat.catalog.tables;

import io.fedcat.model.codec.PackedList;
import io.fedcat.model.table.Field;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What the rules ask of a mapping. The answers come from a summary of each chunk, so few of its fields are read. */
public final class Fields {
    private static final long FIELD_BYTES = 100;
    private static final Function<List<Field>, Summary> SUMMARY = Summary::of;

    /** A list of so many fields keeps no summary, and making one costs more than reading them. */
    private static final int FEW = 64;

    private record Summary(long newest, long nameLength, long floatMarks, NameHashes names) {
        static Summary of(List<Field> fields) {
            long newest = 0;
            long nameLength = 0;
            long floatMarks = 0;
            for (Field field : fields) {
                newest = Math.max(newest, field.since());
                nameLength += field.name().length();
                floatMarks += field.floatBelow().size();
            }
            return new Summary(
                    newest,
                    nameLength,
                    floatMarks,
                    new NameHashes(fields.stream().map(Field::name)));
        }
    }

    private Fields() {}

    public static Stream<Field> setAfter(List<Field> mapping, long schemaId) {
        return where(mapping, summary -> summary.newest > schemaId).filter(field -> field.since() > schemaId);
    }

    /** The id of the earliest schema that set any of them. */
    static long oldest(List<Field> mapping) {
        return mapping.stream().mapToLong(Field::since).min().orElse(0);
    }

    public static Stream<Field> withFloatMarks(List<Field> mapping) {
        return where(mapping, summary -> summary.floatMarks > 0)
                .filter(field -> field.floatBelow().size() > 0);
    }

    /** The fields of this name in any case, among a few others. */
    public static Stream<Field> perhapsNamed(List<Field> mapping, String name) {
        int hash = NameHashes.of(name);
        return where(mapping, summary -> summary.names.has(hash));
    }

    /** Roughly the memory that they take, when they share nothing. */
    static long estimatedBytes(List<Field> mapping) {
        if (mapping.size() <= FEW) {
            long bytes = FIELD_BYTES * mapping.size();
            for (int i = 0; i < mapping.size(); i++) {
                Field field = mapping.get(i);
                bytes += field.name().length()
                        + (long) Long.BYTES * field.floatBelow().size();
            }
            return bytes;
        }
        return FIELD_BYTES * mapping.size()
                + PackedList.of(Field.PACKING, mapping)
                        .summaries(SUMMARY)
                        .mapToLong(summary -> summary.nameLength + Long.BYTES * summary.floatMarks)
                        .sum();
    }

    private static Stream<Field> where(List<Field> mapping, Predicate<Summary> mayMatter) {
        return PackedList.of(Field.PACKING, mapping).itemsWhere(SUMMARY, mayMatter);
    }
}
