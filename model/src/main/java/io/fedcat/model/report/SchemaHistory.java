package io.fedcat.model.report;

import io.fedcat.model.codec.Omittable;
import io.fedcat.model.schema.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The last schemas that a table has had from the horizon on, newest first. */
public record SchemaHistory(List<Entry> entries) {
    public static final int MAX_ENTRIES = 20;

    public SchemaHistory {
        entries = List.copyOf(entries);
    }

    /** @param commit the one that set the schema; absent once the horizon has passed it */
    public record Entry(Schema schema, @Omittable History.@Nullable Entry commit) {}
}
