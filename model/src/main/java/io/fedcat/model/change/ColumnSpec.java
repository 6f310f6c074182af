package io.fedcat.model.change;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;

/** A column of a new table. See {@link Column}. */
public record ColumnSpec(
        String name, ColumnType type, @Omittable boolean key) {
    public ColumnSpec {
        Limits.identifier("a column name", name);
        if (key && type.kind() == ColumnType.Kind.NESTED) {
            throw ErrorCode.MALFORMED.exception(
                    "expected a key column of a scalar type; found that '%s' is a struct, a list or a map", name);
        }
    }
}
