/** The load that the {@code rush} scenario adds: every node busy with cuts, and commits in bursts. */
package io.fedcat.harness.torture.workload.rush;
