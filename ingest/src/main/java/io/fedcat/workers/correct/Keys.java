package io.fedcat.workers.correct;

import io.fedcat.data.file.DataFile;
import io.fedcat.engines.splits.Filter;
import io.fedcat.model.Limits;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A batch of corrections that has been checked against a schema, and arranged by key. */
final class Keys {
    /** Beyond this, only the range of the keys rules files out. */
    private static final int MAX_COMPARED_KEYS = 256;

    private final List<Correction> corrections;
    private final Schema schema;
    private final List<Column> columns;
    private final List<Edit> edits;
    private final List<List<Object>> distinct = new ArrayList<>();

    /** By {@linkplain #comparable key}, the places of its corrections, in order. */
    private final Map<List<Object>, List<Integer>> places = new HashMap<>();

    Keys(List<Correction> corrections, Schema schema) {
        Limits.atMost("corrections in a batch", corrections.size(), Corrector.MAX_CORRECTIONS);
        this.corrections = corrections;
        this.schema = schema;
        this.columns = schema.columns().stream().filter(Column::key).toList();
        this.edits =
                IntStream.range(0, corrections.size()).mapToObj(this::editAt).toList();
        for (int place = 0; place < edits.size(); place++) {
            List<Object> key = edits.get(place).key();
            List<Integer> same = places.computeIfAbsent(comparable(key), none -> new ArrayList<>());
            if (same.isEmpty()) {
                distinct.add(key);
            }
            same.add(place);
        }
    }

    Keys under(Schema other) {
        return other.id() == schema.id() ? this : new Keys(corrections, other);
    }

    /** The batch of the corrections at some places. */
    Keys at(BitSet wanted) {
        return wanted.cardinality() == edits.size() ? this : new Keys(correctionsAt(wanted), schema);
    }

    List<Correction> correctionsAt(BitSet wanted) {
        return wanted.stream().mapToObj(corrections::get).toList();
    }

    BitSet allPlaces() {
        BitSet all = new BitSet();
        all.set(0, edits.size());
        return all;
    }

    List<Column> columns() {
        return columns;
    }

    /** One for each correction. */
    List<Edit> edits() {
        return edits;
    }

    List<List<Object>> distinct() {
        return distinct;
    }

    /** The places of the corrections that have a key, in order. */
    List<Integer> placesOf(List<?> key) {
        return places.getOrDefault(comparable(key), List.of());
    }

    /** It rules out only files that have none of the keys. */
    Filter filter() {
        List<Filter> parts = new ArrayList<>();
        for (int i = 0; i < columns.size(); i++) {
            Column key = columns.get(i);
            int place = i;
            if (DataFile.Range.canRuleOut(key.type())) {
                List<Object> values = distinct.stream()
                        .map(each -> each.get(place))
                        .distinct()
                        .sorted(DataFile.Range::compare)
                        .toList();
                parts.add(
                        values.size() <= MAX_COMPARED_KEYS
                                ? new Filter.Or(values.stream()
                                        .<Filter>map(value -> new Filter.Compare(key, Filter.Operator.EQUAL, value))
                                        .toList())
                                : new Filter.And(List.of(
                                        new Filter.Compare(key, Filter.Operator.AT_LEAST, values.get(0)),
                                        new Filter.Compare(
                                                key, Filter.Operator.AT_MOST, values.get(values.size() - 1)))));
            }
        }
        return new Filter.And(parts);
    }

    /** A database takes -0.0 for 0.0, and {@code equals} does not. Adding 0 drops that sign. */
    private static List<Object> comparable(List<?> key) {
        return key.stream()
                .<Object>map(value -> value instanceof Float || value instanceof Double
                        ? Double.valueOf(((Number) value).doubleValue() + 0.0)
                        : value)
                .toList();
    }

    private Edit editAt(int place) {
        try {
            return Edit.of(corrections.get(place), schema);
        } catch (CatalogException e) {
            throw e.code()
                    .exception("in correction %d: %s", place + 1, e.problem().message());
        }
    }
}
