/** The record of a run: all that passes between the workload and the judge. */
package io.fedcat.harness.torture.history;
