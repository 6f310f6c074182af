package io.fedcat.model.request;

/** Ends a live claim. */
public record ReleaseClaim(long token) implements Request<Receipt.Released> {}
