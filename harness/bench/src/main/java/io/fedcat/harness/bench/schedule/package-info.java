/** What is meant to happen when. All of it follows from the workload's seed, and none from how the run goes. */
package io.fedcat.harness.bench.schedule;
