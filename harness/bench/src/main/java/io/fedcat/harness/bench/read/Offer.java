package io.fedcat.harness.bench.read;

/** A rate of cuts, over all generators, from one time of the run up to another. */
public record Offer(double cutsPerS, long start, long end) {}
