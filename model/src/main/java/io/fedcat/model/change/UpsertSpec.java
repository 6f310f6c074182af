package io.fedcat.model.change;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.schema.Upsert.Format;
import io.fedcat.model.schema.Upsert.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Upsert} as a definition has it.
 *
 * @param orderBy the names of columns
 * @param format absent for plain
 * @param rememberDeletes 0 for a million
 * @param nulls only for Debezium's format
 */
public record UpsertSpec(
        @Omittable List<String> orderBy,
        @Omittable @Nullable Format format,
        @Omittable int rememberDeletes,
        @Omittable @Nullable Nulls nulls) {
    public static final int USUALLY_REMEMBERED = 1_000_000;

    public UpsertSpec {
        Limits.atMost("columns in order_by", orderBy.size(), Upsert.MOST_ORDER_COLUMNS);
        orderBy = List.copyOf(orderBy);
        orderBy.forEach(column -> Limits.identifier("a column name", column));
        Limits.between("remember_deletes", rememberDeletes, 0, Upsert.MOST_REMEMBERED_DELETES);
        if (nulls != null && format != Format.DEBEZIUM) {
            throw ErrorCode.MALFORMED.exception("expected 'nulls' only beside 'format: debezium'; found it without");
        }
    }

    public UpsertSpec(List<String> orderBy, @Nullable Format format, int rememberDeletes) {
        this(orderBy, format, rememberDeletes, null);
    }

    public FormatLevel level() {
        return nulls == null ? FormatLevel.LEVEL_12 : FormatLevel.LEVEL_18;
    }

    /** @throws io.fedcat.model.error.CatalogException if it names a column that the schema lacks */
    public Upsert in(Schema schema) {
        return new Upsert(
                orderBy.stream().map(name -> schema.column(name).id()).toList(),
                format == null ? Format.PLAIN : format,
                rememberDeletes == 0 ? USUALLY_REMEMBERED : rememberDeletes,
                nulls);
    }
}
