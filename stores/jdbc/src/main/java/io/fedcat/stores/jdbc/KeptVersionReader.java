package io.fedcat.stores.jdbc;

import io.fedcat.data.row.BatchMemory;
import io.fedcat.data.row.HeapSize;
import io.fedcat.data.row.Origin;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.stores.KeptRows;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one lane for {@link io.fedcat.stores.RowStore#readKept}, within one transaction. */
final class KeptVersionReader {
    private static final String VERSIONS = "versions";

    private final Transaction sql;
    private final LaneState state;
    private final String lane;
    private final KeptRows into;
    private final NavigableSet<Long> restores;

    /** @param lane its name, for people */
    KeptVersionReader(Transaction sql, LaneState state, String lane, KeptRows into) throws SQLException {
        this.sql = sql;
        this.state = state;
        this.lane = lane;
        this.into = into;
        this.restores = Rewinds.restores(sql);
        restores.add(state.restored());
    }

    /** @param laterToo whether the lane still has what came after the revision that is shown */
    void read(LaneRange shown, boolean laterToo, boolean movedToo) throws SQLException {
        if (laterToo) {
            readVersions(
                    VERSIONS, "fedcat_position >= %s OR fedcat_since > %s".formatted(shown.to(), shown.revision()));
        }
        if (movedToo) {
            readVersions(VERSIONS, "fedcat_position < %s AND fedcat_until IS NULL".formatted(shown.from()));
        }
        // A salvage puts deleted rows in place of those that it gives up, which nobody meant to delete.
        StringBuilder salvages = new StringBuilder("SELECT revision FROM revisions WHERE salvaged = 1");
        List<String> copies = new ArrayList<>();
        KeptVersions kept = new KeptVersions(sql, state);
        for (String name : kept.tables()) {
            if (name.endsWith(KeptVersions.GIVEN_UP)) {
                salvages.append(" UNION SELECT fedcat_since FROM ").append(Fields.quote(name));
            } else {
                copies.add(name);
            }
        }
        // Any later one of this catalog's was abandoned, or came after the cut.
        String upToShown = laterToo ? "" : " AND d.fedcat_since <= " + shown.revision();
        String meant = "d.fedcat_since NOT IN (%s)".formatted(salvages);
        readDeletions(VERSIONS, VERSIONS, meant + upToShown, Math.max(state.knownCommitted(), shown.revision()));
        for (String copy : copies) {
            readVersions(copy, "1 = 1");
            long saved = kept.savedIn(copy);
            readDeletions(copy, copy, meant, saved);
            readDeletions(copy, VERSIONS, meant, saved);
        }
    }

    private void readVersions(String table, String condition) throws SQLException {
        read(
                table,
                "v.fedcat_since",
                "WHERE v.fedcat_origin_source IS NOT NULL AND (%s)".formatted(condition),
                false,
                into::add);
    }

    /**
     * A deleted row has no origin, so each deletion is given as the versions that were at its position before.
     *
     * @param sureUpTo a revision
     */
    private void readDeletions(String ofDeletions, String ofRows, String condition, long sureUpTo) throws SQLException {
        String rest = """
                JOIN %s d ON d.fedcat_position = v.fedcat_position AND d.fedcat_since > v.fedcat_since
                WHERE d.fedcat_origin_source IS NULL AND v.fedcat_origin_source IS NOT NULL AND %s""".formatted(Fields.quote(ofDeletions), condition);
        read(ofRows, "d.fedcat_since", rest, true, deletion -> {
            if (deletion.token() <= sureUpTo) {
                into.add(deletion);
            } else {
                into.addUnsureDeletion(deletion);
            }
        });
    }

    private void read(String table, String token, String rest, boolean deleted, Consumer<KeptRows.Kept> action)
            throws SQLException {
        Map<String, Integer> types = sql.columnsOf(Fields.quote(table));
        types.keySet().removeIf(name -> name.equals("fedcat_until") || RowCodec.HEAD.contains(name));
        List<String> fields = List.copyOf(types.keySet());
        String place = lane + "/" + table;
        String from = "FROM %s v %s".formatted(Fields.quote(table), rest);
        String select = Stream.concat(RowCodec.HEAD.stream(), fields.stream())
                .map(name -> "v." + Fields.quote(name))
                .collect(Collectors.joining(", "));
        int width = RowCodec.HEAD.size() + fields.size();
        sql.forEach(
                row -> {
                    @Nullable Object[] stored = RowCodec.valuesOf(row, width, sql.dialect());
                    if (RowCodec.isSound(stored)) {
                        long written = row.getLong(width + 1);
                        Origin origin = new Origin(String.valueOf(stored[2]), row.getInt(4), row.getLong(5));
                        long restoredAt = Objects.requireNonNullElse(restores.floor(written), 0L);
                        action.accept(
                                new KeptRows.Kept(place, origin, written, restoredAt, deleted, values(fields, stored)));
                    } else if (!deleted) {
                        into.unreadable(place, "it has rows that do not match their checksums");
                    }
                },
                rowsInAFetch(types, from),
                "SELECT %s, %s %s".formatted(select, token, from));
    }

    private static List<KeptRows.Value> values(List<String> fields, @Nullable Object[] stored) {
        Map<String, @Nullable Object> all = new LinkedHashMap<>();
        fields.forEach(field -> all.put(field, stored[RowCodec.HEAD.size() + all.size()]));
        all.putAll(RowCodec.packedIn((byte[]) Objects.requireNonNull(stored[5])));
        List<KeptRows.Value> values = new ArrayList<>(all.size());
        for (String field : all.keySet()) {
            Object value = all.get(field);
            if (value instanceof byte[] bytes) {
                value = ByteBuffer.wrap(bytes);
            } else if (value instanceof Integer small) {
                value = small.longValue();
            }
            values.add(new KeptRows.Value(field, field, value));
        }
        return values;
    }

    /** A driver counts a fetch in rows, so the largest of them decides how many fit a page. */
    private int rowsInAFetch(Map<String, Integer> types, String from) throws SQLException {
        StringJoiner lengths = new StringJoiner(" + ").add("0");
        sql.dialect()
                .bytesOf("v.fedcat_value_checksums", ColumnType.of(ColumnType.Kind.BINARY))
                .ifPresent(lengths::add);
        types.forEach((field, type) -> sql.dialect()
                .bytesOf(
                        "v." + Fields.quote(field),
                        ColumnType.of(type == Types.BINARY ? ColumnType.Kind.BINARY : ColumnType.Kind.STRING))
                .ifPresent(lengths::add));
        long bytes = HeapSize.ofRow(Collections.nCopies(RowCodec.HEAD.size() + types.size(), null))
                + sql.query(row -> row.getLong(1), "SELECT max(%s) %s".formatted(lengths, from))
                        .get(0);
        return (int) Math.max(1, BatchMemory.BATCH_BYTES / bytes);
    }
}
