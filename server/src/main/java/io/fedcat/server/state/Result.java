package io.fedcat.server.state;

import io.fedcat.catalog.outcomes.Answer;
import org.jspecify.annotations.Nullable;

/**
 * What a command's proposer is told. It leaves out the catalog after the command, since thousands of those would
 * otherwise stay in memory until their replies had gone, and the collector would copy them all.
 *
 * @param answer absent unless the command was a request
 * @param clockMs the catalog clock when it was applied
 */
public record Result(@Nullable Answer answer, long clockMs) {}
