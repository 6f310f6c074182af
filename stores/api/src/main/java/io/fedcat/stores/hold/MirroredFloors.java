package io.fedcat.stores.hold;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A board of holds whose floors are on a second board too. A floor tells a joining table of a trim that is under way, and that trim goes
 * on if the holds are lost.
 */
public record MirroredFloors(Board holds, Board mirror) implements Board {
    @Override
    public Map<String, byte[]> read() {
        Map<String, byte[]> notes = new HashMap<>(holds.read());
        notes.putAll(mirror.read());
        return notes;
    }

    @Override
    public long place() {
        return holds.place();
    }

    @Override
    public boolean isPlaceLasting() {
        return holds.isPlaceLasting();
    }

    @Override
    public void post(String name, byte[] note) {
        if (name.startsWith(Floors.FLOOR)) {
            mirror.post(name, note);
        }
        holds.post(name, note);
    }

    @Override
    public void remove(Collection<String> names) {
        holds.remove(names);
        List<String> floors =
                names.stream().filter(name -> name.startsWith(Floors.FLOOR)).toList();
        if (!floors.isEmpty()) {
            mirror.remove(floors);
        }
    }
}
