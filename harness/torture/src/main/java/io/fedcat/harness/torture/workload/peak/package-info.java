/** The load that the {@code outage} scenario adds: many tables, heavy commits and thousands of reading clients. */
package io.fedcat.harness.torture.workload.peak;
