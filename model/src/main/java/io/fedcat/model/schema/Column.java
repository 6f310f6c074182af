package io.fedcat.model.schema;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.Packing;
import java.util.List;

/**
 * One column of a schema.
 *
 * @param id what the column goes by. It survives renames and is never reused in its table.
 * @param key whether it is part of the row key. Key columns are never null and cannot be dropped; all others may be null.
 */
public record Column(int id, String name, ColumnType type, boolean key) {
    public static final Packing<Column> PACKING = new ColumnPacking();

    /** The ids of a nested type's {@linkplain ColumnType#descendants fields}, which its text lacks. */
    @JsonProperty("inner_ids")
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public List<Integer> innerIds() {
        return type.descendants().map(NestedType.Child::id).toList();
    }

    @JsonCreator
    static Column withIds(
            @JsonProperty("id") int id,
            @JsonProperty("name") String name,
            @JsonProperty("type") ColumnType type,
            @JsonProperty("key") boolean key,
            @JsonProperty("inner_ids") @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> innerIds) {
        long count = type.descendants().count();
        Limits.between("ids of inner fields", innerIds.size(), count, count);
        return new Column(
                id, name, type instanceof NestedType nested ? nested.withIds(innerIds.iterator()) : type, key);
    }
}
