/**
 * Keeps the catalog's sealed history outside the heap. A voter holds it in immutable files, which its snapshots share.
 * A read replica holds none, and fetches from a voter the entries that a query about the past needs.
 */
package io.fedcat.server.history;
