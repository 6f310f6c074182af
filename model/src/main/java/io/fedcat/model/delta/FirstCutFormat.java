package io.fedcat.model.delta;

import io.fedcat.model.table.Field;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import java.util.List;

/**
 * The binary cut that earlier readers ask for. It has no place for a source's marker or a field's {@code kept_from}, and its readers
 * would take those bytes for what follows them. Every other table has the same bytes in both formats.
 */
public final class FirstCutFormat {
    public static final String MEDIA_TYPE = "application/vnd.fedcat.cut.v1";

    private FirstCutFormat() {}

    public static boolean hasPlaceForAllOf(Table table) {
        return table.sources().stream()
                .allMatch(source -> source.marker() == null
                        && source.mapping().stream().allMatch(field -> field.keptFrom() == null));
    }

    /** The whole table, less what this format has no place for. */
    public static byte[] encode(Table table) {
        List<Source> sources =
                table.sources().stream().map(FirstCutFormat::reduced).toList();
        return CutPart.WHOLE.encode(table, table.with(table.changedAt(), table.schema(), sources));
    }

    private static Source reduced(Source source) {
        List<Field> mapping = source.mapping().stream()
                .map(field -> new Field(
                        field.column(), field.name(), field.since(), field.exposed(), field.floatBelow(), null))
                .toList();
        return new Source(
                source.name(),
                source.kind(),
                source.location(),
                source.fieldOffset(),
                mapping,
                source.bounds(),
                source.marks(),
                source.move(),
                null);
    }
}
