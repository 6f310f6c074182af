package io.fedcat.stores.hold;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** A board on which another process acts just before some call. */
final class InterruptedBoard implements Board {
    final Map<String, byte[]> notes = new HashMap<>();
    private Runnable other = () -> {};
    private int callsLeft;

    void before(int call, Runnable action) {
        callsLeft = call;
        other = action;
    }

    void finish() {
        Runnable due = other;
        other = () -> {};
        due.run();
    }

    @Override
    public Map<String, byte[]> read() {
        step();
        return Map.copyOf(notes);
    }

    @Override
    public void post(String name, byte[] note) {
        step();
        notes.put(name, note);
    }

    @Override
    public void remove(Collection<String> names) {
        step();
        notes.keySet().removeAll(names);
    }

    private void step() {
        if (callsLeft-- == 0) {
            finish();
        }
    }
}
