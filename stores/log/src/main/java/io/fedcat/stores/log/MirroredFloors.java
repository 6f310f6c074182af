package io.fedcat.stores.log;

import io.fedcat.stores.hold.Board;
import io.fedcat.stores.hold.Holds;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A board of holds whose floors are on a second board too. A floor tells a joining table of a trim that is under way, and that trim goes
 * on if the holds are lost.
 */
record MirroredFloors(Board holds, Board mirror) implements Board {
    @Override
    public Map<String, byte[]> read() {
        Map<String, byte[]> notes = new HashMap<>(holds.read());
        notes.putAll(mirror.read());
        return notes;
    }

    @Override
    public void post(String name, byte[] note) {
        if (name.startsWith(Holds.FLOOR)) {
            mirror.post(name, note);
        }
        holds.post(name, note);
    }

    @Override
    public void remove(Collection<String> names) {
        holds.remove(names);
        List<String> floors =
                names.stream().filter(name -> name.startsWith(Holds.FLOOR)).toList();
        if (!floors.isEmpty()) {
            mirror.remove(floors);
        }
    }
}
