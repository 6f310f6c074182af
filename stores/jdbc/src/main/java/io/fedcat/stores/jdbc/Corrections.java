package io.fedcat.stores.jdbc;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.stores.Revision;
import io.fedcat.stores.jdbc.sql.Condition;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Ends the versions that a revision corrects, and brings back those that an abandoned one had ended. */
final class Corrections {
    private Corrections() {}

    /** Returns the positions, in order. */
    static List<Long> supersede(Transaction sql, Revision next) throws SQLException {
        List<Long> positions = next.corrected();
        List<Long> ended = new ArrayList<>();
        for (Condition some : sql.atPositions(positions)) {
            ended.addAll(sql.query(
                    row -> row.getLong(1),
                    "UPDATE versions SET fedcat_until = %s WHERE %s AND fedcat_until IS NULL AND fedcat_origin_source IS NOT NULL RETURNING fedcat_position"
                            .formatted(next.number(), some.sql()),
                    some.values()));
        }
        Map<Long, Long> found =
                ended.stream().collect(Collectors.groupingBy(position -> position, Collectors.counting()));
        for (long position : positions) {
            // A position that is named twice has no row the second time.
            Long count = found.remove(position);
            if (count == null || count != 1) {
                throw new MissingDataException("expected one row to correct at position %d of lane %d; found %d"
                        .formatted(position, next.lane(), count == null ? 0 : count));
            }
        }
        return positions;
    }

    /** A corrected row is found through the version that it superseded, which spares an index. */
    static void undoAfter(Transaction sql, long revision) throws SQLException {
        List<Long> positions = sql.query(
                row -> row.getLong(1),
                "UPDATE versions SET fedcat_until = NULL WHERE fedcat_until > ? RETURNING fedcat_position",
                revision);
        for (Condition some : sql.atPositions(positions)) {
            sql.execute(
                    "DELETE FROM versions WHERE %s AND fedcat_since > %s".formatted(some.sql(), revision),
                    some.values());
        }
    }
}
