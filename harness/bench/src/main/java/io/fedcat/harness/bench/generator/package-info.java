/** A load generator: a process that plays its share of a workload, as a coordinator tells it. */
package io.fedcat.harness.bench.generator;
