package io.fedcat.model.change;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.LogField;
import io.fedcat.model.table.TableName;
import java.util.List;

/**
 * Changes the schema and every mapping together.
 *
 * @param schemaId the current schema
 */
public record Alter(
        TableName table,
        long schemaId,
        List<SchemaEdit> edits,
        @Omittable boolean noticed) implements Change, Noticeable {
    private static final int MAX_EDITS = 256;

    public Alter {
        edits = Limits.some("edits", edits, MAX_EDITS);
    }

    public Alter(TableName table, long schemaId, List<SchemaEdit> edits) {
        this(table, schemaId, edits, false);
    }

    @Override
    public Alter asNoticed() {
        return new Alter(table, schemaId, edits, true);
    }

    @Override
    public FormatLevel level() {
        return edits.stream()
                .map(Alter::levelOf)
                .reduce(noticed ? FormatLevel.LEVEL_12 : FormatLevel.OLDEST, FormatLevel::max);
    }

    @Override
    public FormatLevel levelOfTexts() {
        return edits.stream()
                .map(edit ->
                        edit instanceof SchemaEdit.Remap remap ? LogField.levelOf(remap.field()) : FormatLevel.OLDEST)
                .reduce(FormatLevel.OLDEST, FormatLevel::max);
    }

    private static FormatLevel levelOf(SchemaEdit edit) {
        if (edit instanceof SchemaEdit.Add add) {
            return add.field() != null || add.since() != null
                    ? FormatLevel.LEVEL_18
                    : add.type().level();
        }
        if (edit instanceof SchemaEdit.Remap remap && remap.since() != null) {
            return FormatLevel.LEVEL_18;
        }
        return edit instanceof SchemaEdit.Widen widen ? widen.type().level() : FormatLevel.OLDEST;
    }
}
