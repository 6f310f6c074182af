package io.fedcat.harness.simulation.world;

/** Whether the stores may lack what the catalog says, because one of them or the catalog has gone back. Queries may then fail. */
public final class Damage {
    private boolean edited;
    private boolean backedUpBeforeSettingAside;
    private boolean present;
    private long mendedAtVersion;
    private int times;
    private int storesGoneBack;

    public void catalogGoesBack() {
        present = true;
        times++;
    }

    public void storeGoesBack() {
        present = true;
        times++;
        storesGoneBack++;
    }

    public int storesGoneBack() {
        return storesGoneBack;
    }

    public void end(long version) {
        present = false;
        mendedAtVersion = version;
    }

    public boolean isPresent() {
        return present;
    }

    /** Whether a cut of that version may be unreadable. */
    public boolean concerns(long version) {
        return present || version < mendedAtVersion;
    }

    /** A reading to give to {@link #hasBeenSince}. */
    public int mark() {
        return present ? times - 1 : times;
    }

    public boolean hasBeenSince(int mark) {
        return times > mark;
    }

    public void backUpBeforeSettingAside() {
        backedUpBeforeSettingAside = true;
    }

    /** If so, no record may be bad: after a restore it would rightly fail queries. */
    public boolean mayUndoSettingAside() {
        return backedUpBeforeSettingAside;
    }

    public void editsBegin() {
        edited = true;
    }

    /** If so, the file store must not go back: its salvage would bring deleted rows back, as it says, which the model cannot follow. */
    public boolean haveEditsBegun() {
        return edited;
    }
}
