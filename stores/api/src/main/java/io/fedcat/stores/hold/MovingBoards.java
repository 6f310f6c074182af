package io.fedcat.stores.hold;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * A log's holds and roster, which may begin on boards that many logs share, and move for good once the log has boards of its own.
 *
 * <p><b>Only its own boards can permit trimming.</b> Earlier releases, and logins without the right, see no others. So a shared board
 * only tells a later trimmer who reads the log, and its loss frees no record.
 *
 * <p>A move first leaves a forwarding note on each shared board, and then copies what it reads there. A writer reads the board after each
 * write. However they interleave, one sees the other, and so copies that write. Any number of threads may use it.
 */
public final class MovingBoards {
    private static final String FORWARDED = "moved";

    /** A log's part of the shared boards. They have no notes if they are not made, or may not be read. */
    public interface Shared {
        Board holds();

        Board roster();

        /** Leaves a note on both, if they are made. It may leave it out if this log has no other and the caller may not write. */
        void postIfMade(String name);
    }

    /** The boards that only this log uses. */
    public interface Own {
        boolean exist();

        void create();

        Board holds();

        Board roster();
    }

    private final Shared shared;
    private final Own own;
    private volatile boolean hasMoved;

    public MovingBoards(Shared shared, Own own) {
        this.shared = shared;
        this.own = own;
    }

    /** Whether these notes of a shared board say that the log has its own. */
    public static boolean areForwarded(Map<String, byte[]> notes) {
        return notes.containsKey(FORWARDED);
    }

    /** Whether any of these notes of a shared board would have to move. */
    public static boolean haveCargo(Map<String, byte[]> notes) {
        return notes.size() > (areForwarded(notes) ? 1 : 0);
    }

    /** Whether the log has its own boards by now. If so, they have all the notes. */
    public boolean areOwn() {
        if (!hasMoved && own.exist()) {
            finishMove();
        }
        return hasMoved;
    }

    /** Whether the log's notes lie on the shared boards. It is false for a log that has none yet, and for one that has lost its own boards. */
    public boolean areShared() {
        if (areOwn()) {
            return false;
        }
        Map<String, byte[]> holds = shared.holds().read();
        if (areForwarded(holds)) {
            // Its own were only just made, or are lost.
            if (haveCargo(holds)) {
                finishMove();
            }
            return false;
        }
        return haveCargo(holds) || haveCargo(shared.roster().read());
    }

    /** Gives the log its own boards, unless it has them. */
    public void makeOwn() {
        if (!hasMoved) {
            own.create();
            finishMove();
        }
    }

    /** Copies whatever lies on the shared boards, as a table may have left there that had not yet heard of the log's own. */
    public void finishMove() {
        if (!areForwarded(shared.holds().read())
                || !areForwarded(shared.roster().read())) {
            shared.postIfMade(FORWARDED);
        }
        Map<String, byte[]> holds = cargoOf(shared.holds());
        Map<String, byte[]> roster = cargoOf(shared.roster());
        // The order is that of a table which joins, and then that of one which leaves.
        roster.forEach(own.roster()::post);
        holds.forEach((name, note) -> {
            if (!TrimPermit.mayFollowFrom(name)) {
                own.holds().post(name, note);
            }
        });
        new Notes(shared.holds()).remove(holds.keySet());
        new Notes(shared.roster()).remove(roster.keySet());
        hasMoved = true;
    }

    /** The holds wherever they lie at each call, beginning with the shared board. */
    public Board holds() {
        return new Following(shared.holds(), own::holds);
    }

    public Board roster() {
        return new Following(shared.roster(), own::roster);
    }

    Own own() {
        return own;
    }

    private static Map<String, byte[]> cargoOf(Board board) {
        Map<String, byte[]> notes = new LinkedHashMap<>(board.read());
        notes.remove(FORWARDED);
        return notes;
    }

    private final class Following implements Board {
        private final Board first;
        private final Supplier<Board> last;

        Following(Board first, Supplier<Board> last) {
            this.first = first;
            this.last = last;
        }

        @Override
        public Map<String, byte[]> read() {
            if (!hasMoved) {
                Map<String, byte[]> notes = new HashMap<>(first.read());
                if (!areForwarded(notes)) {
                    notes.keySet().removeIf(TrimPermit::mayFollowFrom);
                    return notes;
                }
                finishMove();
            }
            return last.get().read();
        }

        @Override
        public void post(String name, byte[] note) {
            if (hasMoved) {
                last.get().post(name, note);
                return;
            }
            first.post(name, note);
            if (areForwarded(first.read())) {
                finishMove();
            }
        }

        @Override
        public void remove(Collection<String> names) {
            if (!hasMoved) {
                first.remove(names);
                if (!areForwarded(first.read())) {
                    return;
                }
                finishMove();
            }
            last.get().remove(names);
        }

        @Override
        public long place() {
            return hasMoved ? last.get().place() : 0;
        }

        @Override
        public boolean isPlaceLasting() {
            return last.get().isPlaceLasting();
        }
    }
}
