package io.fedcat.engines.splits;

import io.fedcat.model.table.Cut;

/** A cut that is kept pinned until it is closed. */
public final class HeldCut implements AutoCloseable {
    private final Cut cut;
    private final Runnable release;

    HeldCut(Cut cut, Runnable release) {
        this.cut = cut;
        this.release = release;
    }

    public Cut cut() {
        return cut;
    }

    @Override
    public void close() {
        release.run();
    }
}
