package io.fedcat.harness.torture.history;

/** An event that is a call to the catalog. */
public interface Exchange {
    Call call();
}
