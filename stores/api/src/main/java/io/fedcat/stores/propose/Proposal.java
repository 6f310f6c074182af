package io.fedcat.stores.propose;

import io.fedcat.model.Limits;
import io.fedcat.model.change.AddFields;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.LogField;
import io.fedcat.model.table.LogField.Format;
import io.fedcat.model.table.Table;
import io.fedcat.stores.attach.ExistingTable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Columns that take a log's records or an Iceberg table's rows as they are, for a person to check. */
public final class Proposal {
    /** It leaves room for a number that tells equal names apart. */
    private static final int LONGEST_NAME = Limits.NAME_LENGTH - 16;

    private final List<ColumnSpec> columns = new ArrayList<>();
    private final Map<String, String> mapping = new LinkedHashMap<>();
    private final List<String> remarks = new ArrayList<>();
    private final Map<String, Integer> usesOfName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final List<String> known = new ArrayList<>();
    private @Nullable UpsertSpec upsert;

    private Proposal() {}

    public static Proposal of(ExistingTable table) {
        Proposal proposal = new Proposal();
        for (ExistingTable.ExistingField field : table.fields()) {
            if (field.type() == null) {
                proposal.remarks.add("'%s' is left out, since no column can have the type %s"
                        .formatted(field.name(), field.typeName()));
            } else {
                proposal.add(field.name(), field.type(), false, field.name(), "");
            }
        }
        return proposal;
    }

    public static Proposal of(LogSample sample) {
        Proposal proposal = new Proposal();
        Map<String, Shape> fields = payloadOf(sample.valueFields()).orElse(sample.valueFields());
        Set<String> keys =
                payloadOf(sample.keyFields()).orElse(sample.keyFields()).keySet();
        if (fields.containsKey("op")
                && fields.get("source") instanceof Shape.Fields source
                && fields.get("after") instanceof Shape.Fields after
                && !keys.isEmpty()
                && keys.stream().allMatch(key -> after.byName().get(key) instanceof Shape.Scalar)) {
            proposal.addChanges(after, source, keys);
            proposal.addRest(sample, "after");
        } else {
            String parent = payloadOf(sample.valueFields()).isPresent() ? "payload." : "";
            fields.forEach((name, shape) -> proposal.add(parent, name, shape, false, ""));
            proposal.addRest(sample, parent.replace(".", ""));
        }
        return proposal;
    }

    /** Columns for the fields at these paths, under names that the table does not have. */
    public static List<AddFields.Added> ofNewFields(Table table, Map<String, Shape> fields) {
        Proposal proposal = new Proposal();
        table.schema().columns().forEach(column -> proposal.usesOfName.put(column.name(), 1));
        String usual = table.schema().recordFormat().pathOf("");
        fields.forEach((path, shape) -> {
            String parent = path.startsWith(usual) ? usual : "";
            proposal.add(parent, path.substring(parent.length()), shape, false, "");
        });
        return proposal.columns.stream()
                .map(column -> new AddFields.Added(
                        column.name(), column.type(), proposal.mapping.getOrDefault(column.name(), column.name())))
                .toList();
    }

    /** The paths that the columns read. None of them is a new field, even if its column is taken out. */
    public List<String> known() {
        return known;
    }

    private void addRest(LogSample sample, String path) {
        if (sample.hasJson()) {
            add("other_fields", Shape.TEXT.type(), false, "record_rest(%s)".formatted(path), "");
        }
    }

    public List<ColumnSpec> columns() {
        return columns;
    }

    /** The fields of the columns that are not read from their own names. */
    public Map<String, String> mapping() {
        return mapping;
    }

    /** They may quote the source's names, which can be any text. */
    public List<String> remarks() {
        return remarks;
    }

    public @Nullable UpsertSpec upsert() {
        return upsert;
    }

    /** Kafka Connect's JSON may put a schema beside each value. */
    private static Optional<Map<String, Shape>> payloadOf(Map<String, Shape> fields) {
        return fields.keySet().equals(Set.of("schema", "payload"))
                        && fields.get("payload") instanceof Shape.Fields payload
                ? Optional.of(payload.byName())
                : Optional.empty();
    }

    private void addChanges(Shape.Fields after, Shape.Fields source, Set<String> keys) {
        String parent = Upsert.Format.DEBEZIUM.pathOf("");
        after.byName().forEach((name, shape) -> add(parent, name, shape, keys.contains(name), parent));
        List<String> order = source.byName().containsKey("lsn")
                ? List.of(add("lsn", ColumnType.of(ColumnType.Kind.LONG), false, "source.lsn", parent))
                : List.of();
        upsert = new UpsertSpec(order, Upsert.Format.DEBEZIUM, 0);
        if (!after.declared()) {
            remarks.add(
                    "Debezium's JSON has dates as numbers and, without a schema, decimals as Base64 of no stated scale. Give those columns their types,"
                            + " and map them with debezium_decimal() and epoch_days()");
        }
    }

    private void add(String parent, String name, Shape shape, boolean isKey, String usualParent) {
        String path = parent + name;
        if (name.isEmpty()
                || path.length() > Limits.NAME_LENGTH
                || !LogField.parse(path).isPath()
                || name.chars().anyMatch(Character::isISOControl)) {
            remarks.add("'%.200s' is left out, since a mapping cannot name it".formatted(name));
            return;
        }
        if (shape == Shape.Vague.ONLY_NULLS) {
            remarks.add("'%s' was always null, so check that it is a string".formatted(name));
        }
        known.add(path);
        Format format = ShapeTypes.formatOf(shape);
        String field = format == Format.PLAIN ? path : format.name().toLowerCase(Locale.ROOT) + "(" + path + ")";
        add(name, ShapeTypes.typeOf(shape, format), isKey, field, usualParent);
    }

    /** Returns the column's name. */
    private String add(String name, ColumnType type, boolean isKey, String field, String usualParent) {
        String word = name.replaceAll("\\W+", "_").replaceFirst("^(?=\\d|$)", "_");
        String stem = word.substring(0, Math.min(word.length(), LONGEST_NAME));
        String column = stem;
        while (usesOfName.putIfAbsent(column, 1) != null) {
            column = stem + "_" + usesOfName.merge(stem, 1, Integer::sum);
        }
        columns.add(new ColumnSpec(column, type, isKey));
        if (!field.equals(usualParent + column)) {
            mapping.put(column, field);
        }
        return column;
    }
}
