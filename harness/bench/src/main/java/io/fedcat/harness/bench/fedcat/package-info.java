/** fedcat as a system to measure: through the shipped client, on nodes that run as they would anywhere. */
package io.fedcat.harness.bench.fedcat;
