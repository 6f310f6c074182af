package io.fedcat.workers.turn;

import io.fedcat.model.request.Outcome;

/** A commit was neither saved nor refused before patience ran out. It may have applied, or may yet, fully or not at all. */
public final class UnknownOutcomeException extends RuntimeException {
    UnknownOutcomeException(Outcome.Unknown<?> unknown) {
        super("commit %s may or may not have been saved: %s".formatted(unknown.id(), unknown.message()));
    }
}
