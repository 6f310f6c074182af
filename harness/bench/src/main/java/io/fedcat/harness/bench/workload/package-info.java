/** The workload file, which {@code workloads/FORMAT.md} specifies. */
package io.fedcat.harness.bench.workload;
