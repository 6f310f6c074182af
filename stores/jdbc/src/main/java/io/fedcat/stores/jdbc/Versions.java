package io.fedcat.stores.jdbc;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Field;
import io.fedcat.stores.Revision;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The rows of one lane, within one transaction. Each version of a row is visible at the revisions from its {@code since}
 * up to, but not at, its {@code until}.
 */
final class Versions {
    private final Transaction sql;
    private final LaneState state;
    private final Fields fields;

    Versions(Transaction sql) throws SQLException {
        this.sql = sql;
        this.state = LaneState.read(sql);
        this.fields = new Fields(sql);
    }

    static void create(Transaction sql) throws SQLException {
        LaneState.create(sql);
        Fields.create(sql);
        sql.execute("""
                CREATE TABLE versions (
                    fedcat_position BIGINT, fedcat_since BIGINT, fedcat_until BIGINT,
                    fedcat_origin_source TEXT, fedcat_origin_lane INTEGER, fedcat_origin_position BIGINT,
                    PRIMARY KEY (fedcat_position, fedcat_since)) %s""".formatted(sql.dialect().orderedTableOptions()));
        sql.execute("CREATE INDEX superseded ON versions (fedcat_until) WHERE fedcat_until IS NOT NULL");
        sql.execute("CREATE TABLE arrivals (end_position BIGINT PRIMARY KEY, first_position BIGINT, time_ms BIGINT)");
    }

    void stage(Revision next, List<StoredRow> rows, Projection columns) throws SQLException {
        state.admit(sql, next, columns.schemaId());
        fields.provideFor(columns);
        eraseUncommitted(next);
        supersede(next);
        List<String> names = select(columns);
        if (Set.copyOf(names).size() < names.size()) {
            throw new StoreException("expected each column to have a field of its own in '%s'; remap one of them"
                    .formatted(columns.source()));
        }
        sql.executeEach(
                "INSERT INTO versions (fedcat_since, %s) VALUES (%s, %s)"
                        .formatted(
                                String.join(", ", names),
                                next.base() + 1,
                                String.join(", ", Collections.nCopies(names.size(), "?"))),
                rows.stream().map(StoredRow::parameters).toList());
        if (next.newEnd() > next.end()) {
            sql.execute("INSERT INTO arrivals VALUES (?, ?, ?)", next.newEnd(), next.end(), System.currentTimeMillis());
        }
    }

    void rewind(long token, long revision, Projection columns) throws SQLException {
        if (state.token() < token) {
            state.rewind(sql, token, revision);
            fields.forgetAllBut(columns.fields().stream().map(Field::name).collect(Collectors.toSet()));
        }
    }

    /** The first {@code limit} rows of a range whose fields have the {@code wanted} values. */
    List<StoredRow> read(LaneRange range, Projection columns, Map<Field, Object> wanted, int limit)
            throws SQLException {
        state.checkHolds(range);
        List<Object> parameters =
                new ArrayList<>(List.of(range.from(), range.to(), range.revision(), range.revision()));
        StringBuilder conditions = new StringBuilder();
        wanted.forEach((field, value) -> {
            conditions.append(" AND ").append(fields.expression(field)).append(" = ?");
            parameters.add(value);
        });
        String query = """
                SELECT %s FROM versions
                WHERE fedcat_position >= ? AND fedcat_position < ?
                    AND fedcat_since <= ? AND (fedcat_until IS NULL OR fedcat_until > ?) %s
                ORDER BY fedcat_position LIMIT %s""".formatted(String.join(", ", select(columns)), conditions, limit);
        return sql.query(row -> StoredRow.read(row, columns.size(), sql.dialect()), query, parameters.toArray());
    }

    long positionAt(LaneRange range, long timeMs) throws SQLException {
        List<Long> first = sql.query(
                row -> row.getLong(1),
                "SELECT first_position FROM arrivals WHERE end_position > ? AND time_ms >= ? ORDER BY end_position LIMIT 1",
                range.from(),
                timeMs);
        return first.isEmpty() ? range.to() : Math.max(range.from(), Math.min(first.get(0), range.to()));
    }

    /** Whether {@link #collect} would do anything. */
    boolean hasGarbage(Kept kept) {
        // A retention from before the lane's schema may lack a new field, or be of a dropped table of the same name.
        return kept.version() >= state.schemaId()
                && (kept.start() > state.keptPosition()
                        || kept.revision() > state.keptRevision()
                        || !fields.unused(kept.fields()).isEmpty());
    }

    /** Returns how many versions of rows it deleted. */
    long collect(Kept kept) throws SQLException {
        if (!hasGarbage(kept)) {
            return 0;
        }
        state.keepFrom(sql, kept.start(), kept.revision());
        long deleted = sql.execute("DELETE FROM versions WHERE fedcat_position < ?", kept.start());
        deleted += sql.execute("DELETE FROM versions WHERE fedcat_until <= ?", kept.revision());
        sql.execute("DELETE FROM arrivals WHERE end_position <= ?", kept.start());
        for (String name : fields.unused(kept.fields())) {
            fields.drop(name);
        }
        return deleted;
    }

    /** What the versions from the horizon to {@code version} use of the lane. */
    record Kept(long version, long start, long revision, Set<String> fields) {}

    private void eraseUncommitted(Revision next) throws SQLException {
        sql.execute("DELETE FROM versions WHERE fedcat_position >= ?", next.end());
        sql.execute("DELETE FROM arrivals WHERE end_position > ?", next.end());
        // A corrected row is found through the version that it superseded, which spares an index.
        sql.execute("""
                DELETE FROM versions WHERE fedcat_since > ?
                    AND fedcat_position IN (SELECT fedcat_position FROM versions WHERE fedcat_until > ?)""", next.base(), next.base());
        sql.execute("UPDATE versions SET fedcat_until = NULL WHERE fedcat_until > ?", next.base());
    }

    private void supersede(Revision next) throws SQLException {
        Stream<Long> replaced = next.rows().stream().map(Row::position).filter(position -> position < next.end());
        List<Long> positions = Stream.concat(replaced, next.deleted().stream()).toList();
        int[] changed = sql.executeEach(
                "UPDATE versions SET fedcat_until = ? WHERE fedcat_position = ? AND fedcat_until IS NULL",
                positions.stream()
                        .map(position -> new Object[] {next.base() + 1, position})
                        .toList());
        for (int i = 0; i < changed.length; i++) {
            if (changed[i] != 1) {
                throw new MissingDataException("expected a row to correct at position %d of lane %d; found none"
                        .formatted(positions.get(i), next.lane()));
            }
        }
    }

    private List<String> select(Projection columns) {
        return Stream.concat(StoredRow.HEAD.stream(), columns.fields().stream().map(fields::expression))
                .toList();
    }
}
