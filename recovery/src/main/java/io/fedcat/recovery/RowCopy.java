package io.fedcat.recovery;

import io.fedcat.data.row.Origin;
import io.fedcat.model.table.Edits;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;

/**
 * One copy of a row, on its way through a comparison.
 *
 * @param group what the copies that are compared with each other have in common: an origin, or a key
 * @param tableId of the table that had it. Dropped ones of the same name are exported too.
 * @param place see {@link io.fedcat.stores.KeptRows.Kept}, as for {@code token} and {@code restoredAt}
 * @param values as text, by their places in the {@link ExportColumns}. A column that the copy's writer did not have is absent.
 */
record RowCopy(
        String group,
        Kind kind,
        long tableId,
        Origin origin,
        String place,
        long token,
        long restoredAt,
        Map<Integer, Optional<String>> values) {
    /** In each group, what the table shows comes first, and then the newest. */
    static final Comparator<RowCopy> ORDER = Comparator.comparing(RowCopy::group)
            .thenComparing(RowCopy::kind)
            .thenComparing(Comparator.comparingLong(RowCopy::token).reversed());

    enum Kind {
        SHOWN,
        KEPT,
        DELETION,
        /** See {@link io.fedcat.stores.KeptRows#addUnsureDeletion}. */
        UNSURE_DELETION,
        /** See {@link io.fedcat.stores.KeptRows#addUnread}. */
        UNREAD
    }

    /** Its text sorts as the origins do. All lanes of edits share their positions. */
    static String groupOf(Origin origin) {
        HexFormat hex = HexFormat.of();
        return origin.source() + "/" + hex.toHexDigits(origin.source().equals(Edits.SOURCE) ? 0 : origin.lane())
                + hex.toHexDigits(origin.position());
    }

    RowCopy in(String otherGroup) {
        return new RowCopy(otherGroup, kind, tableId, origin, place, token, restoredAt, values);
    }

    RowCopy as(Kind otherKind) {
        return new RowCopy(group, otherKind, tableId, origin, place, token, restoredAt, values);
    }

    RowCopy plus(RowCopy more) {
        Map<Integer, Optional<String>> all = new HashMap<>(more.values);
        all.putAll(values);
        return new RowCopy(group, kind, tableId, origin, place, token, restoredAt, all);
    }

    boolean isOfAnEdit() {
        return origin.source().equals(Edits.SOURCE);
    }

    Optional<String> value(int column) {
        return values.getOrDefault(column, Optional.empty());
    }

    /** Whether nothing is lost with the other copy while this one stays. */
    boolean covers(RowCopy other) {
        return other.values.entrySet().stream()
                .allMatch(value -> value(value.getKey()).equals(value.getValue()));
    }

    /** Whether the columns that both have are equal. */
    boolean agreesWith(RowCopy other) {
        return other.values.entrySet().stream()
                .allMatch(value ->
                        values.getOrDefault(value.getKey(), value.getValue()).equals(value.getValue()));
    }
}
