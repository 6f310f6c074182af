package io.fedcat.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.RowTooLongException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.RawRecord;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.Stamp;
import io.fedcat.data.row.Values;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.report.RestoreList;
import io.fedcat.model.report.RowCounts.FormerSource;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.KeptRows;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.location.Location;
import io.fedcat.workers.input.InputFormat;
import io.fedcat.workers.origin.FittingRows;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a log's records for a comparison. A log keeps no copies, so these are the records that only a discard lets collectors trim.
 *
 * @param dead among them are the bad records, which have a copy elsewhere
 */
record KeptRecords(
        Table table, Source log, LogStore store, List<FormerSource> formerSources, DeadSet dead, KeptRows into) {
    /** Reads records as the table's columns, so their values go by name. */
    void read(LaneVector from, LaneVector to) {
        if (mayHaveHadOtherKeys()) {
            read(from, to, Projection.fittingNothing(table, log).asking(this::addUnreadKeys), none -> List.of());
        }
        Projection columns = Projection.all(table, log).asking(this::addMisfit);
        read(
                from,
                to,
                columns,
                record -> IntStream.range(0, columns.size())
                        .mapToObj(i ->
                                new KeptRows.Value("", columns.columns().get(i).name(), record.get(i)))
                        .toList());
    }

    /** The catalog remembers no earlier mapping, and none at all of a log that was detached. */
    private boolean mayHaveHadOtherKeys() {
        long created = table.sources().stream()
                .flatMap(source -> source.mapping().stream())
                .mapToLong(field -> field.choice().since())
                .min()
                .orElse(0);
        return !table.find(log.name()).equals(Optional.of(log))
                || log.mapping().stream()
                        .map(Field::choice)
                        .anyMatch(choice -> choice.exposed() && choice.since() > created);
    }

    /** It may have been a row under an earlier mapping, so it is given with all of its keys. */
    private boolean addMisfit(int lane, long position, StoreException why, Supplier<RawRecord> raw) {
        if (!isMisfit(why)) {
            return false;
        }
        Origin origin = new Origin(log.name(), lane, position);
        if (!dead.contains(originOf(origin)) && mayHaveBeenARow(keysOf(raw.get()))) {
            List<KeptRows.Value> values = keysOf(raw.get()).entrySet().stream()
                    .map(key -> new KeptRows.Value("", key.getKey(), valueOf(key.getValue(), false)))
                    .toList();
            if (values.isEmpty()) {
                into.unreadable(placeOf(lane), String.valueOf(why.getMessage()));
            }
            add(placeOf(lane), origin, values);
        }
        return true;
    }

    /** Otherwise no other mapping and no wider column would have made it one. A local log has only JSON. */
    private boolean mayHaveBeenARow(Map<String, Object> keys) {
        if (keys.isEmpty()) {
            return !new Location(log.location()).isLocal();
        }
        boolean couldFit = true;
        for (int i = 0; i < log.mapping().size(); i++) {
            couldFit &= couldFit(
                    keys.remove(log.mapping().get(i).name()),
                    table.schema().columns().get(i));
        }
        return couldFit || !keys.isEmpty();
    }

    private static boolean couldFit(@Nullable Object json, Column column) {
        try {
            return json == null ? !column.key() : !(json instanceof String) || Values.fit(json, column.type()) != null;
        } catch (IllegalArgumentException misfit) {
            return column.type().kind() == ColumnType.Kind.DECIMAL;
        }
    }

    /** Nothing says which column such a key was for, so none gets a column's name. A record that is not JSON is given whole. */
    private boolean addUnreadKeys(int lane, long position, StoreException why, Supplier<RawRecord> raw) {
        if (!isMisfit(why)) {
            return false;
        }
        RawRecord record = raw.get();
        Map<String, Object> keys = keysOf(record);
        List<KeptRows.Value> values = new ArrayList<>();
        if (keys.isEmpty() && record.value() != null) {
            values.add(new KeptRows.Value("", besideTheColumns("whole_record"), ByteBuffer.wrap(record.value())));
        }
        log.mapping().forEach(field -> keys.remove(field.name()));
        keys.forEach((key, value) -> values.add(new KeptRows.Value("", besideTheColumns(key), valueOf(value, false))));
        if (!values.isEmpty()) {
            into.addUnread(new KeptRows.Kept(
                    placeOf(lane), originOf(new Origin(log.name(), lane, position)), 0, 0, false, values));
        }
        return true;
    }

    private String besideTheColumns(String name) {
        return table.schema().columns().stream()
                        .anyMatch(column -> column.name().equalsIgnoreCase(name))
                ? besideTheColumns(name + "_")
                : name;
    }

    /** Those that have values. There are none unless the record is a JSON object. */
    private static Map<String, Object> keysOf(RawRecord record) {
        Map<String, Object> keys = new TreeMap<>();
        parse(record.value() == null ? "{}" : new String(record.value(), UTF_8)).forEach((key, value) -> {
            if (value != null && !key.equals(Stamp.KEY)) {
                keys.put(key, value);
            }
        });
        return keys;
    }

    private String placeOf(int lane) {
        return log.name() + "/" + lane;
    }

    /**
     * Reads the records that were ingested under a schema which a restore has lost, with all of their keys. The table shows them, but
     * without the values of lost columns, and no mover copies those.
     */
    void readOfLostSchemas(List<RestoreList.Restore> restores, LaneVector from, LaneVector to) {
        Set<String> floats = IntStream.range(0, log.mapping().size())
                .filter(i -> table.schema().columns().get(i).type().kind() == ColumnType.Kind.FLOAT)
                .mapToObj(i -> log.mapping().get(i).name())
                .collect(Collectors.toSet());
        read(from, to, Projection.ofIngested(table, log), record -> {
            if (!(record.get(0) instanceof String json)) {
                return List.of();
            }
            Map<String, ?> byKey = parse(json);
            long schemaId = new Stamp(String.valueOf(byKey.remove(Stamp.KEY))).schemaIdIn(table);
            return restores.stream().noneMatch(lost -> lost.backupVersion() < schemaId && schemaId < lost.version())
                    ? List.of()
                    : byKey.entrySet().stream()
                            .filter(value -> value.getValue() != null)
                            .map(value -> new KeptRows.Value(
                                    value.getKey(),
                                    value.getKey(),
                                    valueOf(value.getValue(), floats.contains(value.getKey()))))
                            .toList();
        });
    }

    /** Any producer may write a stamp, and then something that no ingest would. */
    private static Map<String, ?> parse(String json) {
        try {
            return InputFormat.jsonObject(json);
        } catch (CatalogException notAnIngests) {
            return new HashMap<>();
        }
    }

    /** A fraction stays text, which fits a column as it does for any reader. But a float that was widened would then be rounded. */
    private static Object valueOf(Object json, boolean isFloat) {
        if (json instanceof Integer || json instanceof Long) {
            return ((Number) json).longValue();
        }
        boolean isWider = isFloat
                && json instanceof BigDecimal number
                && (Float.isInfinite(number.floatValue())
                        || new BigDecimal(Float.toString(number.floatValue())).compareTo(number) != 0);
        if (isWider) {
            return ((Number) json).doubleValue();
        }
        return json instanceof Boolean ? json : Values.text(json);
    }

    /**
     * @param from for each lane, or for the first of them
     * @param valuesOf gives none for a record that is not wanted
     */
    private void read(
            LaneVector from, LaneVector to, Projection columns, Function<Row, List<KeptRows.Value>> valuesOf) {
        LaneVector first = store.firstPositions(to.size());
        for (int lane = 0; lane < to.size(); lane++) {
            String place = placeOf(lane);
            long start = Math.max(first.get(lane), lane < from.size() ? from.get(lane) : 0);
            try {
                FittingRows.readEach(
                        LaneRange.of(lane, Math.min(start, to.get(lane)), to.get(lane)),
                        range -> store.read(range, columns),
                        record -> add(place, record.origin(), valuesOf.apply(record)),
                        tooLong -> into.unreadable(place, String.valueOf(tooLong.getMessage())));
            } catch (MissingDataException e) {
                into.unreadable(place, String.valueOf(e.getMessage()));
            }
        }
    }

    private void add(String place, Origin origin, List<KeptRows.Value> values) {
        if (!values.isEmpty()) {
            // A record is older than any other copy of its row.
            into.add(new KeptRows.Kept(place, originOf(origin), 0, 0, false, values));
        }
    }

    /** A record entered the table under the name that its log had then, and its other copies have that name. */
    private Origin originOf(Origin read) {
        String identity = formerSources.stream()
                .filter(former ->
                        log.lanes().identity() == null && former.name().equals(log.name()))
                .flatMap(former -> Stream.ofNullable(former.identity()))
                .findFirst()
                .orElse(log.lanes().identity());
        return formerSources.stream()
                .filter(former -> identity != null && identity.equals(former.identity()))
                .filter(former -> read.lane() < former.takenBelow().size()
                        && read.position() < former.takenBelow().get(read.lane()))
                .min(Comparator.comparingLong(former -> former.takenBelow().get(read.lane())))
                .map(former -> new Origin(former.name(), read.lane(), read.position()))
                .orElse(read);
    }

    /** Also one that may be sound, since an export gives it whole. */
    private static boolean isMisfit(StoreException why) {
        return why instanceof MisfitException && !(why instanceof RowTooLongException);
    }
}
