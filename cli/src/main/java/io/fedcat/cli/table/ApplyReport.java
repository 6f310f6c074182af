package io.fedcat.cli.table;

import io.fedcat.cli.support.Text;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What {@code apply} did, or with a plan would do.
 *
 * @param tables those that have anything to say
 * @param withoutFile the tables of the same namespaces that no file defines. They stay.
 */
record ApplyReport(
        boolean plan,
        int created,
        int changed,
        int unchanged,
        int left,
        int failed,
        List<OfTable> tables,
        List<TableName> withoutFile) {
    static final String CREATE = "create";

    private static final int MOST_NAMED = 10;

    /** @param left the differences that could lose something */
    record OfTable(
            TableName table,
            List<String> steps,
            List<String> left,
            List<String> notes,
            @Omittable @Nullable String failure) {
        boolean isQuiet() {
            return isAsDefined() && notes.isEmpty();
        }

        boolean isAsDefined() {
            return steps.isEmpty() && left.isEmpty() && failure == null;
        }
    }

    static ApplyReport of(boolean plan, List<OfTable> all, List<TableName> withoutFile) {
        return new ApplyReport(
                plan,
                count(all, table -> table.steps.contains(CREATE)),
                count(all, table -> !table.steps.isEmpty() && !table.steps.contains(CREATE)),
                count(all, OfTable::isAsDefined),
                count(all, table -> !table.left.isEmpty()),
                count(all, table -> table.failure != null),
                all.stream().filter(table -> !table.isQuiet()).toList(),
                withoutFile);
    }

    String text() {
        List<String> lines = new ArrayList<>();
        for (OfTable table : tables) {
            table.steps.forEach(step -> lines.add(line(plan ? "would" : "done", table, step)));
            table.notes.forEach(note -> lines.add(line("note", table, note)));
            table.left.forEach(what -> lines.add(line("left", table, what)));
            if (table.failure != null) {
                lines.add(line("failed", table, table.failure));
            }
        }
        if (!withoutFile.isEmpty()) {
            lines.add("No file defines %s of these namespaces, and none is dropped: %s%s"
                    .formatted(
                            Text.count(withoutFile.size(), "table"),
                            withoutFile.stream()
                                    .limit(MOST_NAMED)
                                    .map(TableName::toString)
                                    .collect(Collectors.joining(", ")),
                            withoutFile.size() > MOST_NAMED ? " and more" : ""));
        }
        lines.add((plan ? "To create: %s. To change: %s." : "Created: %s. Changed: %s.").formatted(created, changed)
                + " As defined: %s. Left to you: %s. Failed: %s.".formatted(unchanged, left, failed));
        return String.join("\n", lines);
    }

    private static String line(String kind, OfTable table, String text) {
        return "%-6s  %s: %s".formatted(kind, table.table, text.replaceAll("\\p{Cc}", " "));
    }

    private static int count(List<OfTable> all, Predicate<OfTable> which) {
        return (int) all.stream().filter(which).count();
    }
}
