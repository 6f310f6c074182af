package io.fedcat.catalog.rules;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.UnreadField;
import java.util.List;

/** Keeps a struct from gaining a field that an attached table has in another type. No query could read the struct again. */
final class UnreadFields {
    private UnreadFields() {}

    static void requireSuited(Table table, Column column, ColumnType wider) {
        table.sources().stream()
                .filter(Source::showsAttachedTable)
                .forEach(source -> requireSuited(source, column, wider));
    }

    private static void requireSuited(Source attached, Column column, ColumnType wider) {
        List<String> tops = attached.mapping().stream()
                .filter(field -> field.column() == column.id())
                .map(Field::name)
                .toList();
        UnreadField.allIn(requireNonNull(attached.files().snapshot()))
                .filter(unread -> tops.contains(unread.top()) && !unread.suits(wider))
                .findFirst()
                .ifPresent(unread -> {
                    throw ErrorCode.BAD_MAPPING.exception(
                            "expected the new field '%s.%.200s' to suit that of the attached '%s'; found it to be %.100s there. If the owner's field is meant, give its type, or else choose another name",
                            column.name(), String.join(".", unread.path()), attached.name(), unread.type());
                });
    }
}
