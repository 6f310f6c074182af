package io.fedcat.stores.iceberg.metadata;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.JsonUtil;

/**
 * Readers ask a table's earlier schemas only which types a field may have in its files. Kept whole, they would grow with the columns
 * times their changes.
 */
final class FormerTypes {
    private FormerTypes() {}

    /** The same table, whose other schemas have each field only in the types that the current one lacks. */
    static TableMetadata condensedIn(TableMetadata table) {
        if (table.schemas().size() == 1) {
            return table;
        }
        Map<Integer, Set<String>> known = new HashMap<>();
        table.schema().columns().forEach(field -> known.put(field.fieldId(), new HashSet<>(Set.of(kindOf(field)))));
        Map<Integer, List<NestedField>> layers = new TreeMap<>();
        for (Schema schema : table.schemas()) {
            for (NestedField field : schema.columns()) {
                Set<String> kinds = known.computeIfAbsent(field.fieldId(), none -> new HashSet<>());
                if (kinds.add(kindOf(field))) {
                    layers.computeIfAbsent(kinds.size(), none -> new ArrayList<>())
                            .add(NestedField.optional(field.fieldId(), "former-" + field.fieldId(), field.type()));
                }
            }
        }
        List<Schema> kept = new ArrayList<>(List.of(table.schema()));
        layers.forEach((layer, fields) -> kept.add(new Schema(table.currentSchemaId() + layer, fields)));
        ObjectNode json = JsonUtil.parse(TableMetadataParser.toJson(table), node -> (ObjectNode) node);
        json.putArray("schemas")
                .addAll(kept.stream()
                        .map(schema -> JsonUtil.parse(SchemaParser.toJson(schema), node -> node))
                        .toList());
        return TableMetadataParser.fromJson(json.toString());
    }

    /** No bounds are kept of a nested field, so its versions need not be told apart. */
    private static String kindOf(NestedField field) {
        return field.type().isNestedType() ? "nested" : field.type().toString();
    }
}
