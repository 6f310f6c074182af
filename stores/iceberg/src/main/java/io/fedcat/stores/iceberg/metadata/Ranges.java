package io.fedcat.stores.iceberg.metadata;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Projection;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.IcebergTypes;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/** Reads the bounds that manifests keep of their files' fields as ranges of the table's columns. */
public final class Ranges {
    /** A field of the files, read as a column of this type. */
    public record Field(int id, ColumnType type, Type stored) {
        DataFile.@Nullable Range rangeIn(org.apache.iceberg.DataFile file) {
            ByteBuffer least =
                    file.lowerBounds() == null ? null : file.lowerBounds().get(id);
            ByteBuffer most =
                    file.upperBounds() == null ? null : file.upperBounds().get(id);
            return least == null || most == null ? null : new DataFile.Range(value(least), value(most));
        }

        /** For a field that nobody has asked for, and that may once have had another type. Nobody asks for its ranges then. */
        DataFile.@Nullable Range rangeIfOfItsType(org.apache.iceberg.DataFile file) {
            try {
                return rangeIn(file);
            } catch (RuntimeException ofAnotherType) {
                return null;
            }
        }

        private Object value(ByteBuffer bound) {
            return IcebergTypes.toValue(Conversions.fromByteBuffer(stored, bound), type);
        }
    }

    private final Map<Integer, Field> byColumn = new HashMap<>();

    /**
     * @param fields those of the projection's columns, and then the origin's
     * @param written every schema that the files may have been written under
     */
    public Ranges(Projection projection, List<FileField> fields, List<Schema> written) {
        for (int i = 0; i < projection.size(); i++) {
            FileField field = fields.get(i);
            if (IcebergTypes.hasRange(field.type())
                    && written.stream().anyMatch(schema -> schema.findType(field.id()) != null)
                    && written.stream().allMatch(schema -> agrees(schema, field))) {
                byColumn.put(
                        projection.columns().get(i).id(),
                        new Field(field.id(), field.type(), IcebergTypes.of(field.type())));
            }
        }
        if (projection.mayHaveDeadRows()) {
            for (FileField field : fields.subList(projection.size(), fields.size())) {
                byColumn.put(field.id(), new Field(field.id(), field.type(), IcebergTypes.of(field.type())));
            }
        }
    }

    /** The fields of a manifest's schema that have ranges, as a query asks for them while their columns keep these types. */
    static List<Field> fieldsOf(Schema written) {
        return written.columns().stream()
                .flatMap(column -> IcebergTypes.toColumnType(column.type())
                        .filter(IcebergTypes::hasRange)
                        .map(type -> new Field(column.fieldId(), type, IcebergTypes.of(type)))
                        .stream())
                .toList();
    }

    /**
     * An earlier release noted no unreliable bounds when it attached a table. Those of decimals are the ones that Iceberg's writers
     * take over from a footer although they may be wrong.
     */
    public static boolean areUsedIfAttached(ColumnType type) {
        return IcebergTypes.hasRange(type) && type.kind() != ColumnType.Kind.DECIMAL;
    }

    /** Leaves only what an attached table's manifests can be trusted for. */
    public Ranges ofAttached(Set<Integer> unbounded) {
        byColumn.values().removeIf(field -> unbounded.contains(field.id()) || !areUsedIfAttached(field.type()));
        return this;
    }

    /** A column can be mapped to a field that once had another type, whose bounds would mislead. */
    public static boolean agrees(Schema schema, FileField field) {
        Type stored = schema.findType(field.id());
        return stored == null
                || (stored.isNestedType() && field.type() instanceof NestedType)
                || IcebergTypes.toColumnType(stored)
                        .filter(type -> type.equals(field.type()) || type.widensTo(field.type()))
                        .isPresent();
    }

    /** The fields whose bounds can be trusted, by the ids of their columns. */
    public Map<Integer, Field> byColumn() {
        return byColumn;
    }
}
