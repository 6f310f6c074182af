/** What the benchmark needs of a system: nodes to start and harm, and clients to read and write through. */
package io.fedcat.harness.bench.subject;
