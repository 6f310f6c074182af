package io.fedcat.workers.salvage;

import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.workers.origin.PlaceNotes.Named;
import io.fedcat.workers.turn.ConfirmedRows;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Tells which of a restored table's columns it shares with a lost catalog. One that was added after that catalog's end may have the id,
 * and so the fields, of a column that was lost with it. Ids only grow, so a field's age also tells about the columns around its own.
 */
final class SharedColumns {
    private final Table table;
    private final long end;
    private final Set<Named> noted;
    private final int highestOld;
    private final int lowestNew;

    /**
     * @param end the version of the restore that followed the lost catalog
     * @param noted the columns that a collector has noted after the backup
     */
    SharedColumns(Table table, long end, Set<Named> noted) {
        this.table = table;
        this.end = end;
        this.noted = noted;
        // No key can be added to a table.
        IntStream keys = table.schema().columns().stream().filter(Column::key).mapToInt(Column::id);
        this.highestOld = IntStream.concat(keys, idsWith(table, choice -> choice.since() < end))
                .max()
                .orElse(0);
        // A log that is attached again also takes a column for new that was added while it was away.
        this.lowestNew = idsWith(table, choice -> choice.since() >= end && !choice.exposed())
                .filter(id -> id > highestOld)
                .min()
                .orElse(Integer.MAX_VALUE);
    }

    /** The columns that may show what the lost catalog wrote to a source. That includes those {@linkplain #inDoubt in doubt}. */
    List<Column> in(Source source) {
        List<Column> columns = table.schema().columns();
        long attachedAt = source.mapping().stream()
                .mapToLong(field -> field.choice().since())
                .min()
                .orElse(0);
        return IntStream.range(0, columns.size())
                .filter(i -> isShared(source, columns.get(i), source.mapping().get(i), attachedAt))
                .mapToObj(columns::get)
                .toList();
    }

    /** Whether the lost catalog's column of this id is known to have been this one. */
    boolean isSame(Column column) {
        return column.id() <= highestOld || (column.id() < lowestNew && hasNotedName(column));
    }

    /** The columns that would show a lost one's values if they are new. Each field that told their age has been remapped or detached. */
    List<Column> inDoubt() {
        if (ConfirmedRows.ownFileStores(table).isEmpty()) {
            return List.of();
        }
        return table.schema().columns().stream()
                .filter(column -> column.id() < lowestNew && !isSame(column))
                .toList();
    }

    private boolean isShared(Source source, Column column, Field field, long attachedAt) {
        Field.Choice choice = field.choice();
        if (source.kind() == SourceKind.LOG) {
            return choice.since() < end || choice.exposed();
        }
        if (column.id() < lowestNew) {
            return true;
        }
        // A remap asks for what a field holds. But the field that goes with an id may be another column's.
        boolean wasRemapped = choice.exposed() && choice.since() > attachedAt;
        boolean goesWithTheId = field.name().equals(Source.freshField(source.kind(), source.fieldOffset(), column))
                || field.name().equals(source.fieldBesideAttached(column));
        return wasRemapped && (!goesWithTheId || hasNotedName(column));
    }

    private boolean hasNotedName(Column column) {
        return noted.contains(new Named(column.id(), column.name()));
    }

    private static IntStream idsWith(Table table, Predicate<Field.Choice> wanted) {
        return table.sources().stream()
                .flatMap(source -> source.mapping().stream())
                .filter(field -> wanted.test(field.choice()))
                .mapToInt(Field::column);
    }
}
