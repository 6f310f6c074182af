package io.fedcat.data.row;

import io.fedcat.model.schema.Column;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.Table;
import java.util.Arrays;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;

/**
 * What an ingest adds to each of its records, as {@code CATALOG-TABLE/HIGHEST_COLUMN/SCHEMA/BATCH}. The batch tells its records from
 * equal ones. The highest column id tells which columns they were written for: a record that is published late may hold a
 * key that has since been given to a new column. A restored catalog gives out the ids of lost columns again, but never that of
 * a schema, so that is there too. It also has columns again that were dropped after its backup, and whose keys may have gone to
 * others. So the ids that are missing below the highest, if any are, come before the batch, as in {@code /2-2,5-7/}.
 */
public record Stamp(String text) {
    public static final String KEY = "fedcat:ingest";

    private static final Pattern BETWEEN_IDS = Pattern.compile("[,-]");

    /** For records that are written under the table's present schema. */
    public static Stamp of(Table table, UUID batch) {
        int highest =
                table.schema().columns().stream().mapToInt(Column::id).max().orElse(0);
        return new Stamp(prefix(table.catalogId(), table.id()) + highest + "/"
                + table.schema().id() + "/" + droppedFrom(table) + batch);
    }

    private static String droppedFrom(Table table) {
        StringJoiner runs = new StringJoiner(",", "", "/").setEmptyValue("");
        int previous = 0;
        for (int id :
                table.schema().columns().stream().mapToInt(Column::id).sorted().toArray()) {
            if (id > previous + 1) {
                runs.add((previous + 1) + "-" + (id - 1));
            }
            previous = id;
        }
        return runs.toString();
    }

    public boolean isOf(UUID batch) {
        return text.endsWith("/" + batch);
    }

    /** The id of the schema that the record was written under, or the largest number if that was not this table's. */
    public long schemaIdIn(Table table) {
        return schemaId(prefix(table.catalogId(), table.id()));
    }

    /** Whether it tells which of this table's columns the record was written for. */
    public boolean isOf(Table table) {
        return schemaId(prefix(table.catalogId(), table.id())) != Long.MAX_VALUE;
    }

    static String prefix(CatalogId catalogId, long tableId) {
        return catalogId + "-" + tableId + "/";
    }

    /** The highest id of the columns that the record was written for. Another table's stamp, or a malformed one, sets no limit. */
    long highestColumn(String prefix) {
        return text.startsWith(prefix) ? numberAt(prefix.length()) : Long.MAX_VALUE;
    }

    /** The id of the schema that the record was written under, or no limit, as in {@link #highestColumn}. */
    long schemaId(String prefix) {
        int slash = text.startsWith(prefix) ? text.indexOf('/', prefix.length()) : -1;
        return slash < 0 ? Long.MAX_VALUE : numberAt(slash + 1);
    }

    /** Tells the ids of the columns that had been dropped when the record was written. Another table's stamp, or a malformed one, has none. */
    IntPredicate droppedColumns(String prefix) {
        int afterHighest = text.startsWith(prefix) ? text.indexOf('/', prefix.length()) : -1;
        int afterSchema = afterHighest < 0 ? -1 : text.indexOf('/', afterHighest + 1);
        int end = afterSchema < 0 ? -1 : text.indexOf('/', afterSchema + 1);
        if (end < 0) {
            return id -> false;
        }
        try {
            int[] bounds = BETWEEN_IDS
                    .splitAsStream(text.substring(afterSchema + 1, end))
                    .mapToInt(Integer::parseInt)
                    .toArray();
            return id -> bounds.length % 2 == 0 && isInRuns(bounds, id);
        } catch (NumberFormatException malformed) {
            return id -> false;
        }
    }

    private static boolean isInRuns(int[] bounds, int id) {
        int found = Arrays.binarySearch(bounds, id);
        // An id inside a run has an odd number of bounds below it.
        return found >= 0 || (-found - 1) % 2 == 1;
    }

    private long numberAt(int from) {
        int end = text.indexOf('/', from);
        try {
            long number = end < 0 ? 0 : Long.parseLong(text, from, end, 10);
            return number > 0 ? number : Long.MAX_VALUE;
        } catch (NumberFormatException malformed) {
            return Long.MAX_VALUE;
        }
    }
}
