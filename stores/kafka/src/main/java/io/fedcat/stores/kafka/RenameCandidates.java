package io.fedcat.stores.kafka;

import io.fedcat.data.row.Projection;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.table.LogField;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.avro.Schema;

/**
 * Tells in which records of an Avro writer a rename could explain a field that the table reads and the record lacks. If the
 * table reads each field that the record has, the missing one was added later, and the subject's versions need not say so.
 */
final class RenameCandidates {
    /** The names that the table reads at one place, and below each. */
    private record Names(Map<String, Names> below) {
        Names() {
            this(new HashMap<>());
        }

        Names at(String name) {
            return below.computeIfAbsent(name, unseen -> new Names());
        }

        void add(LogField field, ColumnType type) {
            Names place = this;
            for (String name :
                    field.path().isEmpty() ? new String[0] : field.path().split("\\.", -1)) {
                place = place.at(name);
            }
            place.add(type);
        }

        private void add(ColumnType type) {
            type.children()
                    .forEach(child -> (type instanceof NestedType.Struct ? at(child.name()) : this).add(child.type()));
        }
    }

    private final Set<String> withUnreadField = new HashSet<>();
    private boolean readsAFieldByTwoNames;

    /** @param part of a record, that the writer's schema is for */
    RenameCandidates(Schema writer, Projection columns, LogField.Part part) {
        Names read = new Names();
        columns.forEachMapped((field, type) -> {
            if (field.part() == part) {
                read.add(field, type);
            }
        });
        visit(writer, read);
    }

    boolean areIn(Schema record) {
        return withUnreadField.contains(record.getFullName());
    }

    /** Then the writers from before that rename have no unread field, and yet only the versions can give one column its values. */
    boolean readsAFieldByTwoNames() {
        return readsAFieldByTwoNames;
    }

    private void visit(Schema type, Names read) {
        if (read.below().isEmpty()) {
            return;
        }
        switch (type.getType()) {
            case UNION -> type.getTypes().forEach(branch -> visit(branch, read));
            case ARRAY -> visit(type.getElementType(), read);
            case MAP -> {
                visit(type.getValueType(), read);
                read.below().values().forEach(ofAKey -> visit(type.getValueType(), ofAKey));
            }
            case RECORD -> {
                for (Schema.Field field : type.getFields()) {
                    List<String> names = Renames.namesOf(field)
                            .distinct()
                            .filter(read.below()::containsKey)
                            .toList();
                    if (names.isEmpty()) {
                        withUnreadField.add(type.getFullName());
                    }
                    readsAFieldByTwoNames |= names.size() > 1;
                    names.forEach(name -> visit(field.schema(), read.at(name)));
                }
            }
            default -> {}
        }
    }
}
