/**
 * Compares what the nodes have applied, and stops a node that differs from the majority. This is the last line of defence,
 * for when an assumption has been broken or fedcat has a bug. See {@code journal/decisions/running-hash.md}.
 */
package io.fedcat.server.audit;
