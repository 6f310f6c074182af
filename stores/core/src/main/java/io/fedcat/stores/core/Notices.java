package io.fedcat.stores.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Store;
import io.fedcat.stores.Stores;
import io.fedcat.stores.hold.Board;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One table's notices in one store. Each says that the table was about to be changed in a way that makes the backups up to some version
 * misleading. A notice is shown to the operator and never followed, since whoever can write the store can have left it.
 */
public final class Notices {
    /** A longer text is cut short. */
    public static final int MAX_CHARACTERS = 2000;

    /** The newest alone would fail every backup that the others do. They only tell the operator more. */
    private static final int KEPT = 100;

    private static final String SAVED = "-saved-";

    /** A saved relocation whose new location was given a note of its {@link #ARRIVAL}. */
    private static final String LEFT = SAVED + "left-";

    /** Such a note is no notice. It cancels those of the same or an earlier version that say that the source has left. */
    private static final String ARRIVAL = "arrived-";

    private final Board board;
    private final String prefix;
    private final Pattern names;

    /** @param version the catalog's newest, when the notice was written */
    public record Notice(String name, long version, String text) {
        /** Whether the change, if it was saved, is one that this value of the table lacks. */
        public boolean outdates(Table table) {
            return table.schema().id() <= version;
        }

        /** Whether the change is known to have been saved since the table's last restore, and this value of the table lacks it. */
        public boolean wasSavedAfter(Table table) {
            return name.contains(SAVED) && version >= table.restoredAt() && outdates(table);
        }
    }

    public Notices(Stores stores, Table table, Source source) {
        this(stores.open(table, source), table.catalogId(), table.id());
    }

    public Notices(Store store, CatalogId catalogId, long tableId) {
        this.board = store.noticeBoard();
        this.prefix = Board.NOTICE_PREFIX + catalogId + "-" + tableId + "-";
        this.names = Pattern.compile(Pattern.quote(prefix) + "(\\d{1,18})-.*");
    }

    public Notice post(long version, String text) {
        return post(version, "-", text);
    }

    /** For the old location of a relocation that has been saved at this version. */
    public void postLeft(long version, String text) {
        removeSupersededBy(post(version - 1, LEFT, text));
    }

    /** Notes that the source rightly has this location as of a version. */
    public void postArrived(long version) {
        List<String> earlier =
                arrivals().filter(name -> versionOfArrival(name) < version).toList();
        board.post(prefix + ARRIVAL + version + "-" + UUID.randomUUID(), new byte[0]);
        if (!earlier.isEmpty()) {
            board.remove(earlier);
        }
    }

    /** The last relocation that took the source away from here since the table's last restore, unless it has come back. */
    public Optional<Notice> departure(Table table, List<Notice> all) {
        return departureSince(table.restoredAt(), all);
    }

    /** Likewise, in any history. */
    public Optional<Notice> departure() {
        return departureSince(0, read());
    }

    private Optional<Notice> departureSince(long version, List<Notice> all) {
        return all.stream()
                .filter(notice -> notice.name().contains(LEFT) && notice.version() >= version)
                .reduce((older, newer) -> newer)
                .filter(left -> arrivals().noneMatch(name -> versionOfArrival(name) > left.version()));
    }

    private Stream<String> arrivals() {
        return board.read().keySet().stream()
                .filter(name -> name.matches(Pattern.quote(prefix + ARRIVAL) + "\\d{1,18}-.*"));
    }

    private long versionOfArrival(String name) {
        return Long.parseLong(name.substring((prefix + ARRIVAL).length()).replaceFirst("-.*", ""));
    }

    private Notice post(long version, String infix, String text) {
        Notice notice = new Notice(prefix + version + infix + UUID.randomUUID(), version, printable(text));
        board.post(notice.name(), notice.text().getBytes(UTF_8));
        return notice;
    }

    /** Oldest first. */
    public List<Notice> read() {
        return board.read().entrySet().stream()
                .flatMap(note -> {
                    Matcher name = names.matcher(note.getKey());
                    return name.matches()
                            ? Stream.of(new Notice(
                                    note.getKey(),
                                    Long.parseLong(name.group(1)),
                                    printable(new String(note.getValue(), UTF_8))))
                            : Stream.empty();
                })
                .sorted(Comparator.comparingLong(Notice::version))
                .toList();
    }

    /** For a change that was refused. */
    public void withdraw(Notice notice) {
        board.remove(List.of(notice.name()));
    }

    /** Keeps the board small. Only a notice whose change was saved may stand in for older ones, since any other may be withdrawn. */
    public void removeSupersededBy(Notice saved) {
        List<String> older = read().stream()
                .filter(notice -> notice.version() < saved.version())
                .map(Notice::name)
                .toList();
        if (older.size() >= KEPT) {
            board.remove(older.subList(0, older.size() - KEPT + 1));
        }
    }

    private static String printable(String text) {
        return text.substring(0, Math.min(text.length(), MAX_CHARACTERS)).replaceAll("\\p{Cc}", " ");
    }
}
