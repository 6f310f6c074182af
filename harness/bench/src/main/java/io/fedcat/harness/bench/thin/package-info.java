/** Readers of fedcat that ask as the shipped client does, at half its cost, so that one machine can offer the largest loads. */
package io.fedcat.harness.bench.thin;
