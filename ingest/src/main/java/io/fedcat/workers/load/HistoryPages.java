package io.fedcat.workers.load;

import io.fedcat.model.change.SetProgress;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.ProgressList;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.Note;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * From format level 15 on, the notes that take the oldest files of a {@link LoadHistory} once its own is full. A page is written in the
 * commit that takes its files out of that note, and never changes. Only the user removes one.
 */
final class HistoryPages {
    /** Of one file, after {@code --again}. They fit a page. */
    static final int MOST_NAMES = 40_000;

    private static final int PAGE_BYTES = 512 << 10;
    /** Every node holds them, and every load and ingest of the table reads them, in one reply. */
    private static final int MOST_PAGES = 20;
    /** Two quotes and a comma. */
    private static final int BYTES_AROUND_A_FILE = 3;

    record Page(List<KnownFile> whole) {}

    private final WorkerContext context;
    private final ProgressList notes;
    /** The newest first. */
    private final List<ProgressList.Entry> pages;

    private int last;

    /** @param last the number of the newest page, or 0 */
    HistoryPages(WorkerContext context, ProgressList notes, int last) {
        this.context = context;
        this.notes = notes;
        this.last = last;
        this.pages = IntStream.iterate(last, number -> number > 0, number -> number - 1)
                .boxed()
                .flatMap(number -> notes.find(idOf(number)).stream())
                .toList();
    }

    int last() {
        return last;
    }

    /** Those of the newest page come first. */
    Stream<KnownFile> files() {
        return pages.stream().flatMap(page -> LoadHistory.parse(page, Page.class).whole().stream());
    }

    /** A file that was forgotten would be loaded twice, so that takes the user's word. */
    void requireRoom() {
        if (pages.size() >= MOST_PAGES) {
            ProgressList.Entry oldest = pages.get(pages.size() - 1);
            throw ErrorCode.TOO_LARGE.exception(
                    "expected room among the files that %s remembers; found none. If you will not name its oldest %s files again, have it forget them: fedcat ingest %1$s --forget %s < /dev/null",
                    context.table(),
                    LoadHistory.parse(oldest, Page.class).whole().size(),
                    oldest.id());
        }
    }

    /** Takes the oldest of these files out, as many as fill pages, and returns the changes that write those. */
    List<SetProgress> takeFrom(List<KnownFile> whole) {
        List<SetProgress> changes = new ArrayList<>();
        int start = 0;
        long bytes = 0;
        for (int end = 0; end < whole.size(); end++) {
            int own = whole.get(end).text().length() + BYTES_AROUND_A_FILE;
            if (bytes + own > PAGE_BYTES) {
                changes.add(Note.in(notes, idOf(++last), context).change(new Page(whole.subList(start, end))));
                start = end;
                bytes = 0;
            }
            bytes += own;
        }
        whole.subList(0, start).clear();
        return changes;
    }

    private static String idOf(int number) {
        return LoadHistory.ID + ":" + number;
    }
}
