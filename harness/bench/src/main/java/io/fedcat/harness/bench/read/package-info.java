/** The reading clients, and the open-loop schedule that drives them. */
package io.fedcat.harness.bench.read;
