package io.fedcat.stores;

import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.change.SourceSpec.ExistingSnapshot;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.error.StoreException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An Iceberg table that someone else wrote, as it can be attached. fedcat reads its files and never deletes them. It
 * does not see the owner's later commits, and the owner must not expire the snapshot.
 *
 * @param snapshot its current one; absent if it is empty
 * @param lastFieldId the highest field id that it has ever used
 * @param fields its top-level fields
 */
public record ExistingTable(
        String location, @Nullable ExistingSnapshot snapshot, int lastFieldId, List<ExistingField> fields) {

    /**
     * A field of the Iceberg table.
     *
     * @param typeName as Iceberg writes it
     * @param type absent if no column can have it
     */
    public record ExistingField(
            int id, String name, String typeName, @Nullable ColumnType type) {
        boolean fits(ColumnType column) {
            return type != null && (type.equals(column) || type.widensTo(column));
        }
    }

    public ExistingTable {
        fields = List.copyOf(fields);
    }

    /**
     * The source that attaches it. Columns are matched to fields by name. One that it lacks is null in its rows.
     *
     * @throws StoreException if a field has a type that its column cannot hold
     */
    public SourceSpec asSource(String name, List<ColumnSpec> columns) {
        Map<String, String> mapping = new HashMap<>();
        int lastId = lastFieldId;
        for (ColumnSpec column : columns) {
            Optional<ExistingField> field = fieldFor(column);
            mapping.put(
                    column.name(),
                    Integer.toString(field.isPresent() ? field.get().id() : ++lastId));
        }
        return new SourceSpec(name, SourceKind.FILES, location, 0, LaneVector.EMPTY, snapshot, lastId, mapping);
    }

    private Optional<ExistingField> fieldFor(ColumnSpec column) {
        Optional<ExistingField> match = fields.stream()
                .filter(field -> field.name().equalsIgnoreCase(column.name()))
                .findFirst();
        if (match.isPresent() && !match.get().fits(column.type())) {
            throw new StoreException("expected '%s' in %s to be %s or narrower; found %s"
                    .formatted(
                            column.name(), location, column.type(), match.get().typeName()));
        }
        return match;
    }
}
