package io.fedcat.harness.torture.checks.model;

import io.fedcat.harness.torture.history.Promise;

/** Why the documents forbid a change. */
public record Breach(Promise promise, String reason) {}
