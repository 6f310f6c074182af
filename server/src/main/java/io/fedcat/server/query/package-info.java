/** The reads that need the whole catalog and are too slow for an event loop: lists, walks through history, and backups. */
package io.fedcat.server.query;
