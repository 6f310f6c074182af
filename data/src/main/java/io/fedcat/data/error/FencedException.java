package io.fedcat.data.error;

/** A row store refused a writer that has been overtaken. Nothing was staged. */
public final class FencedException extends StoreException {
    public FencedException(String message) {
        super(message);
    }

    /** For a catalog that has been succeeded by one that was restored from a backup. */
    public static FencedException byRestore(String what) {
        return new FencedException(
                ("a catalog that was restored from a backup has taken over %s, so this one may neither write nor delete there."
                                + " Stop one of the two. If this one is to go on, stop the other, back this one up, and restore that backup")
                        .formatted(what));
    }
}
