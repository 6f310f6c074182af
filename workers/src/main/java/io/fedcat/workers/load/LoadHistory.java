package io.fedcat.workers.load;

import io.fedcat.model.change.SetProgress;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.ProgressList;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.progress.Note;
import io.fedcat.workers.turn.TableClient;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The note in which a table remembers the {@link Section}s that it has been given. It changes in the commit that adds their rows, and
 * stays after a load has ended, so it also covers one that was killed between its last commit and its exit.
 */
final class LoadHistory {
    static final int REMEMBERED = 20_000;
    private static final String ID = "fedcat-load";

    /**
     * @param loaded digests, the oldest first
     * @param unfinished the paths of the files that are loaded only in part, by the digests of their last such sections
     */
    record Says(List<String> loaded, Map<String, String> unfinished) {}

    private final Note note;
    private final Set<String> loaded;
    private final Map<String, String> unfinished;

    private LoadHistory(Note note, Says says) {
        this.note = note;
        this.loaded = new LinkedHashSet<>(says.loaded());
        this.unfinished = says.unfinished();
    }

    static LoadHistory read(WorkerContext context) {
        ProgressList notes = new TableClient(context).progress();
        Says says = notes.find(ID)
                .map(entry -> Note.parse(entry.note(), Says.class)
                        .orElseThrow(() -> ErrorCode.PROGRESS_CHANGED.exception(
                                "expected the note '%s' to list the files that were loaded; found another text", ID)))
                .orElse(new Says(List.of(), Map.of()));
        return new LoadHistory(Note.in(notes, ID, context), says);
    }

    boolean has(Section section) {
        return section.digests().stream().anyMatch(loaded::contains);
    }

    /** Mending a file must not double the rows that it has already given. */
    void requireSameBeginnings(List<Section> input) {
        unfinished.forEach((digest, path) -> {
            if (input.stream().noneMatch(section -> section.digests().contains(digest))
                    && input.stream().anyMatch(section -> pathOf(section).equals(path))) {
                throw ErrorCode.PROGRESS_CHANGED.exception(
                        "expected %s to begin as it did when its first rows were loaded; found it changed there. Undo that, or delete those rows and add --again NAME",
                        path);
            }
        });
    }

    /** @param input all of the load's, which become the newest, so that none is forgotten while the user still names it */
    SetProgress adding(List<Section> added, List<Section> input) {
        Set<String> all = new LinkedHashSet<>(loaded);
        added.forEach(section -> all.add(section.digests().get(0)));
        Map<String, String> partial = new TreeMap<>(unfinished);
        for (Section section : input) {
            String digest =
                    section.digests().stream().filter(all::contains).findFirst().orElse("");
            if (all.remove(digest)) {
                all.add(digest);
                partial.values().remove(pathOf(section));
                if (!section.isLast()) {
                    partial.put(digest, pathOf(section));
                }
            }
        }
        List<String> newest =
                all.stream().skip(Math.max(0, all.size() - REMEMBERED)).toList();
        partial.keySet().retainAll(newest);
        return note.change(new Says(newest, partial));
    }

    private static String pathOf(Section section) {
        return section.file().path().toAbsolutePath().normalize().toString();
    }
}
