package io.fedcat.workers.recovery;

import io.fedcat.stores.row.Origin;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;

/**
 * One copy of a row, on its way through a comparison.
 *
 * @param group what the copies that are compared with each other have in common: an origin, or a key
 * @param place see {@link io.fedcat.stores.KeptRows.Kept}, as for {@code token} and {@code restoredAt}
 * @param values as text, by their places in the {@link ExportColumns}. A column that the copy's writer did not have is absent.
 */
record RowCopy(
        String group,
        Kind kind,
        Origin origin,
        String place,
        long token,
        long restoredAt,
        Map<Integer, Optional<String>> values) {
    /** In each group, what the table shows comes first, and then the newest. */
    static final Comparator<RowCopy> ORDER = Comparator.comparing(RowCopy::group)
            .thenComparing(copy -> copy.kind() != Kind.SHOWN)
            .thenComparing(Comparator.comparingLong(RowCopy::token).reversed());

    enum Kind {
        SHOWN,
        KEPT,
        DELETION
    }

    /** Its text sorts as the origins do. */
    static String groupOf(Origin origin) {
        HexFormat hex = HexFormat.of();
        return origin.source() + "/" + hex.toHexDigits(origin.lane()) + hex.toHexDigits(origin.position());
    }

    RowCopy in(String otherGroup) {
        return new RowCopy(otherGroup, kind, origin, place, token, restoredAt, values);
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
