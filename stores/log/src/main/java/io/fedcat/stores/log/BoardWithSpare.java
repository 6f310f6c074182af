package io.fedcat.stores.log;

import io.fedcat.data.error.StoreException;
import io.fedcat.stores.hold.Board;
import java.nio.file.FileSystemException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** A board to which not every process may write. The others post on a spare one, and leave its notes to those that may. */
record BoardWithSpare(Board preferred, Board spare) implements Board {
    @Override
    public Map<String, byte[]> read() {
        Map<String, byte[]> notes = new HashMap<>(preferred.read());
        notes.putAll(spare.read());
        return notes;
    }

    @Override
    public void post(String name, byte[] note) {
        if (isDenied(() -> preferred.post(name, note))) {
            spare.post(name, note);
        }
    }

    @Override
    public void remove(Collection<String> names) {
        spare.remove(names);
        isDenied(() -> preferred.remove(names));
    }

    private static boolean isDenied(Runnable write) {
        try {
            write.run();
            return false;
        } catch (StoreException e) {
            if (e.getCause() instanceof FileSystemException) {
                return true;
            }
            throw e;
        }
    }
}
