package io.fedcat.model.request;

import io.fedcat.model.FormatLevel;

/**
 * Something that a client asks the state machine to do. It is sent under a {@link RequestId} and has an {@link Outcome}.
 *
 * @param <R> what the client gets if it is saved
 */
public sealed interface Request<R extends Receipt>
        permits Commit,
                AcquireClaim,
                RenewClaims,
                ReleaseClaim,
                TakePin,
                RenewPin,
                ReleasePin,
                ChangeAccess,
                LiftQuarantine,
                ForgetDeparture,
                RecordBackup,
                ReleaseBackup {
    /** Whether it is a hand-off, or asks for a move claim. Those come by the thousand, and are in no hurry. */
    default boolean byMover() {
        return false;
    }

    /** The level that a catalog must have before this goes into its log, because earlier releases could not read it. */
    default FormatLevel level() {
        return FormatLevel.OLDEST;
    }

    /**
     * The level that a node demands where this enters. It also counts texts to which a later level gave a meaning, such as the key {@code
     * json_text(note)}. The state machine must not refuse those, since a leader of an earlier release has saved them as plain texts.
     */
    default FormatLevel levelToEnter() {
        return level();
    }
}
