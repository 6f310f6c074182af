package io.fedcat.recovery;

import io.fedcat.data.row.Row;
import io.fedcat.data.row.Values;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.stores.KeptRows;
import io.fedcat.workers.edit.TypedValue;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The columns of an export: the table's, and then one for each other field in which a kept row has a value. A restored catalog gives the
 * ids and fields of lost columns to new ones, so a field stands for a column only if the row's writer had that very column.
 */
final class ExportColumns {
    private static final ColumnType STRING = ColumnType.of(ColumnType.Kind.STRING);
    private static final int MOST_DIGITS = 38;
    private static final Map<Class<?>, ColumnType.Kind> KINDS = Map.ofEntries(
            Map.entry(Boolean.class, ColumnType.Kind.BOOLEAN),
            Map.entry(Integer.class, ColumnType.Kind.INT),
            Map.entry(Long.class, ColumnType.Kind.LONG),
            Map.entry(Float.class, ColumnType.Kind.FLOAT),
            Map.entry(Double.class, ColumnType.Kind.DOUBLE),
            Map.entry(LocalDate.class, ColumnType.Kind.DATE),
            Map.entry(LocalTime.class, ColumnType.Kind.TIME),
            Map.entry(LocalDateTime.class, ColumnType.Kind.TIMESTAMP),
            Map.entry(Instant.class, ColumnType.Kind.TIMESTAMPTZ),
            Map.entry(UUID.class, ColumnType.Kind.UUID),
            Map.entry(ByteBuffer.class, ColumnType.Kind.BINARY));

    private final List<Column> own;
    private final NavigableSet<Long> restores;
    /** For each of the table's columns, a version at which it had been added. It is 0 for a key, which cannot be added later. */
    private final long[] addedBy;

    private long oldest = Long.MAX_VALUE;
    private final List<String> names = new ArrayList<>();
    private final List<ColumnType> types = new ArrayList<>();
    private final Map<String, Integer> byName = new HashMap<>();

    /** The places of the further columns in which only nulls have been passed. They are not exported. */
    private final Set<Integer> valueless = new HashSet<>();

    /**
     * @param table empty if it has been dropped
     * @param restores the first versions of those that the catalog has come through
     */
    ExportColumns(Optional<Table> table, NavigableSet<Long> restores) {
        this.own = table.map(found -> List.copyOf(found.schema().columns())).orElse(List.of());
        this.restores = restores;
        this.addedBy = new long[own.size()];
        for (int i = 0; i < own.size(); i++) {
            int place = add(own.get(i).name(), own.get(i).type());
            long since = table.orElseThrow().sources().stream()
                    .mapToLong(source -> source.mapping().get(place).choice().since())
                    .reduce(Long.MAX_VALUE, Math::min);
            addedBy[i] = own.get(i).key() ? 0 : since;
            oldest = Math.min(oldest, since);
        }
    }

    /** The places of the table's key columns. */
    List<Integer> keys() {
        return IntStream.range(0, own.size())
                .filter(i -> own.get(i).key())
                .boxed()
                .toList();
    }

    /** The places of the columns that hold every value which has been passed so far. */
    List<Integer> exported() {
        return IntStream.range(0, names.size())
                .filter(place -> !valueless.contains(place))
                .boxed()
                .toList();
    }

    Column column(int place, int id) {
        return new Column(id, names.get(place), types.get(place), false);
    }

    /** @param places of the row's values among the table's columns */
    static Map<Integer, Optional<String>> valuesOf(Row shown, List<Integer> places) {
        Map<Integer, Optional<String>> values = new HashMap<>();
        for (int i = 0; i < places.size(); i++) {
            values.put(places.get(i), Optional.ofNullable(shown.get(i)).map(ExportColumns::textOf));
        }
        return values;
    }

    /** @param mapped the places of the table's columns by their fields in the row's store */
    Map<Integer, Optional<String>> valuesOf(KeptRows.Kept row, Map<String, Integer> mapped) {
        Map<Integer, Optional<String>> values = new HashMap<>();
        List<KeptRows.Value> others = new ArrayList<>();
        for (KeptRows.Value stored : row.values()) {
            Integer place = mapped.get(stored.field());
            if (place != null && wasKnownTo(row, place)) {
                values.put(place, Optional.ofNullable(stored.value()).map(value -> admit(place, value)));
            } else {
                others.add(stored);
            }
        }
        for (KeptRows.Value stored : others) {
            Object value = stored.value();
            // A null may be a correction of an older version. In a log's record it is only an absent key.
            if (value != null || !stored.field().isEmpty()) {
                // A column that the writer knew by another field only has the name of this one, which was dropped.
                IntPredicate isNamesake = place -> !mapped.isEmpty()
                        && row.token() > 0
                        && place < own.size()
                        && addedBy[place] > oldest
                        && wasKnownTo(row, place);
                int place = placeOf(stored, isNamesake.or(values::containsKey));
                if (value != null && valueless.remove(place)) {
                    types.set(place, typeOf(value));
                }
                values.put(place, Optional.ofNullable(value).map(present -> admit(place, present)));
            }
        }
        return values;
    }

    private boolean wasKnownTo(KeptRows.Kept row, int place) {
        // The catalog of another backup may lack any but the oldest columns, and have given its id to another.
        boolean isOfOurPast = row.restoredAt() == 0 || restores.contains(row.restoredAt());
        Long end = restores.higher(row.token());
        return (isOfOurPast || addedBy[place] <= oldest) && (end == null || addedBy[place] < end);
    }

    /** By the name that its writer had for it, under which an operator may have added the column again. */
    private int placeOf(KeptRows.Value stored, IntPredicate isTaken) {
        String name = stored.name().replaceAll("[^A-Za-z0-9_]", "_");
        Integer place = byName.get(name.toLowerCase(Locale.ROOT));
        while (place != null && isTaken.test(place)) {
            name += "_";
            place = byName.get(name.toLowerCase(Locale.ROOT));
        }
        if (place == null) {
            place = add(name, STRING);
            valueless.add(place);
        }
        return place;
    }

    private int add(String name, ColumnType type) {
        byName.put(name.toLowerCase(Locale.ROOT), names.size());
        names.add(name);
        types.add(type);
        return names.size() - 1;
    }

    /** A column that was widened after the backup has values that the table's type would round or refuse. */
    private String admit(int place, Object value) {
        try {
            return textOf(new TypedValue(value).fit(types.get(place)));
        } catch (IllegalArgumentException misfit) {
            ColumnType wider = typeOf(value);
            types.set(place, types.get(place).widensTo(wider) ? wider : STRING);
            return textOf(value);
        }
    }

    /** It stays the same when a float is widened. */
    private static String textOf(Object value) {
        return Values.text(value instanceof Float narrow ? Double.valueOf(narrow.doubleValue()) : value);
    }

    private static ColumnType typeOf(Object value) {
        if (value instanceof BigDecimal decimal) {
            return ColumnType.decimal(MOST_DIGITS, decimal.scale());
        }
        return ColumnType.of(KINDS.entrySet().stream()
                .filter(kind -> kind.getKey().isInstance(value))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(ColumnType.Kind.STRING));
    }
}
