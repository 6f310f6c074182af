package io.fedcat.catalog.outcomes;

import io.fedcat.model.error.Problem;
import io.fedcat.model.request.Outcome;

/** What to tell the client that submitted a request. */
public sealed interface Answer {
    record Decided(Outcome<?> outcome) implements Answer {}

    /** The id or the key is at fault. The request was not looked at, and nothing about it is remembered. */
    record Rejected(Problem problem) implements Answer {}
}
