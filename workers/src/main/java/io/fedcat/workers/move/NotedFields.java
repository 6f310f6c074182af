package io.fedcat.workers.move;

import io.fedcat.data.row.FieldUse;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.report.ProgressList;
import io.fedcat.model.table.NewFields;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.Note;
import io.fedcat.workers.turn.TableClient;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The fields of a log that no column reads, as a note of its table keeps them for whichever pool comes next. */
public final class NotedFields {
    record Text(List<String> unreadFields) {}

    /** It stands for the fields past the limit, and so outlasts those that are named. */
    private static final String MORE = "(others)";

    private NotedFields() {}

    /** Adds what was found, removes what has been settled, and gives the result. It commits only if that is a change. */
    public static SortedSet<String> update(WorkerContext context, Table table, Source log, Set<String> found) {
        String id = "unread-fields-" + log.name();
        while (true) {
            ProgressList notes = new TableClient(context).progress();
            List<String> noted = notes.find(id)
                    .flatMap(entry -> Note.parse(entry.note(), Text.class))
                    .map(Text::unreadFields)
                    .orElse(List.of());
            SortedSet<String> lacking = lacking(table, log, Stream.concat(noted.stream(), found.stream()));
            if (Math.max(lacking.size(), found.size()) >= NewFields.MOST_NAMED) {
                lacking = lacking(table, log, Stream.concat(Stream.of(MORE), lacking.stream()));
            }
            try {
                if (lacking.isEmpty() && !noted.isEmpty()) {
                    Note.in(notes, id, context).remove();
                } else if (!List.copyOf(lacking).equals(noted)) {
                    Note.in(notes, id, context).set(new Text(List.copyOf(lacking)));
                }
                return lacking;
            } catch (CatalogException refusal) {
                if (!Note.isLost(refusal)) {
                    throw refusal;
                }
            }
        }
    }

    private static SortedSet<String> lacking(Table table, Source log, Stream<String> paths) {
        FieldUse use = new FieldUse(table, log);
        return paths.distinct()
                .filter(path ->
                        log.reportsFields() && use.stillLacks(path) && !use.keepsRestOf(FieldUse.parentOf(path)))
                .sorted(Comparator.comparing(path -> !path.equals(MORE)))
                .limit(NewFields.MOST_NAMED)
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
