package io.fedcat.engines.flight.runner;

/** Gives back the heap that a query has left empty, which would count against the next one until the server replaced the runner. */
final class HeapTrimmer {
    private static final long USUAL_BYTES = 256 << 20;

    private long keptBytes;

    synchronized void trimIfGrown() {
        if (Runtime.getRuntime().totalMemory() > Math.max(USUAL_BYTES, keptBytes + USUAL_BYTES / 2)) {
            System.gc();
            keptBytes = Runtime.getRuntime().totalMemory();
        }
    }
}
