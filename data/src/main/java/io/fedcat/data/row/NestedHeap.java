package io.fedcat.data.row;

/** What the objects of one nested value take. A struct of three characters takes a hundred times that, so its length says too little. */
public final class NestedHeap {
    /** True in a process that no two tenants share and that is replaced when it ends. It refuses only what surely cannot fit. */
    public static final String EXPENDABLE_PROPERTY = "fedcat.expendable";

    private static final int PER_ELEMENT = 64;
    private static final int PER_ENTRY = 72;
    private static final int PER_MAP = 136;

    /** A value is held as it was parsed, as it was fitted, and as an engine takes it. */
    private static final long ROOM =
            Runtime.getRuntime().maxMemory() / (Boolean.getBoolean(EXPENDABLE_PROPERTY) ? 1 : 3);

    private long left = ROOM;

    NestedHeap() {}

    void addElement() {
        take(PER_ELEMENT);
    }

    /** Of a struct or a map, which has so many already. */
    void addEntry(int earlier) {
        take(earlier == 0 ? PER_MAP + PER_ENTRY : PER_ENTRY);
    }

    private void take(int bytes) {
        left -= bytes;
        if (left < 0) {
            throw new NestedValues.TooLongException();
        }
    }
}
