package io.fedcat.stores.error;

/** A row store refused a writer that has been overtaken. Nothing was staged. */
public final class FencedException extends StoreException {
    public FencedException(String message) {
        super(message);
    }
}
