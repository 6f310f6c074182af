package io.fedcat.server.state;

import io.fedcat.catalog.Command;
import io.fedcat.model.access.Identity;
import io.fedcat.model.request.Submission;

/** A request and who sent it. */
public record Sent(Identity sender, Submission submission) {
    public Command stamped(long stampMs) {
        return new Command.Submit(stampMs, submission.id(), submission.fingerprint(), submission.request(), sender);
    }
}
