package io.fedcat.catalog.access;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import java.util.Iterator;
import java.util.regex.Pattern;

/** Tells the step that a pool takes for a followed table from a new definition of that source, which needs {@code alter}. */
final class Following {
    private static final Pattern FIELD_ID = Pattern.compile("\\d{1,18}");

    private Following() {}

    /** @param next has a snapshot that is followed */
    static boolean isNextSnapshot(Table table, SourceSpec next, FormatLevel level) {
        Source old = table.find(next.name()).filter(Source::showsAttachedTable).orElse(null);
        if (old == null || !level.has(FormatLevel.LEVEL_12)) {
            return false;
        }
        String was = requireNonNull(old.files().snapshot()).metadata();
        String is = requireNonNull(next.snapshot()).metadata();
        if (!Snapshot.followedIn(was).equals(Snapshot.followedIn(is))) {
            return false;
        }
        return !level.has(FormatLevel.LEVEL_14)
                || (Snapshot.tableUuidIn(was).equals(Snapshot.tableUuidIn(is))
                        && next.location().equals(old.location())
                        && next.identity() == null
                        && next.fieldOffset() >= Math.min(old.fieldOffset(), Source.LAST_OWNER_FIELD)
                        && keepsFields(table, old, next));
    }

    private static boolean keepsFields(Table table, Source old, SourceSpec next) {
        Iterator<Field> fields = old.mapping().iterator();
        for (Column column : table.schema().columns()) {
            String was = fields.next().name();
            String is = next.mapping().getOrDefault(column.name(), "");
            if (!was.equals(is) && !(isAbsent(was) && isAbsent(is))) {
                return false;
            }
        }
        return true;
    }

    /** The columns that the owner lacks are numbered anew with each snapshot. */
    private static boolean isAbsent(String field) {
        return FIELD_ID.matcher(field).matches() && Long.parseLong(field) > Source.LAST_OWNER_FIELD;
    }
}
