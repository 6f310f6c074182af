package io.fedcat.stores.iceberg.attached;

import io.fedcat.data.row.Values;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;

/**
 * The partition of an attached file, as its manifest gives it.
 *
 * @param values as text. There are none if the spec has no fields.
 * @param lost the places of the values that are unknown. A manifest that is written after a partition's column was dropped has nulls there.
 */
record OwnersPartition(int specId, List<Optional<String>> values, Set<Integer> lost) {
    static final OwnersPartition NONE = new OwnersPartition(0, List.of(), Set.of());

    /** @param spec with the schema of the file's manifest */
    static OwnersPartition of(ContentFile<?> file, PartitionSpec spec) {
        if (spec.isUnpartitioned()) {
            return NONE;
        }
        List<Optional<String>> values = new ArrayList<>();
        Set<Integer> lost = new HashSet<>();
        for (PartitionField field : spec.fields()) {
            Object value = file.partition().get(values.size(), Object.class);
            if (value == null && !field.transform().isVoid() && spec.schema().findField(field.sourceId()) == null) {
                lost.add(values.size());
            }
            values.add(Optional.ofNullable(value).map(OwnersPartition::widenedText));
        }
        return new OwnersPartition(spec.specId(), values, lost);
    }

    boolean isKnown() {
        return lost.isEmpty();
    }

    boolean mayBe(OwnersPartition other) {
        return specId == other.specId
                && values.size() == other.values.size()
                && IntStream.range(0, values.size())
                        .allMatch(i -> lost.contains(i)
                                || other.lost.contains(i)
                                || values.get(i).equals(other.values.get(i)));
    }

    /** It stays the same when the partition's field is widened, and Iceberg reuses the value itself. */
    private static String widenedText(Object value) {
        return Values.text(value instanceof Float narrow ? Double.valueOf(narrow.doubleValue()) : value);
    }
}
