/** A run's figures: as JSON, as a page of plots, and as a few lines of text. All times are in milliseconds. */
package io.fedcat.harness.bench.report;
