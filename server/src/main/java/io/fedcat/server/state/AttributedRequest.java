package io.fedcat.server.state;

import io.fedcat.model.access.Identity;
import io.fedcat.model.request.Submission;

/** A request and who sent it. */
public record AttributedRequest(Identity sender, Submission submission) {}
