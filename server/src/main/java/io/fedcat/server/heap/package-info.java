/** How much of the heap the catalog takes, and collections that keep garbage from adding to it. */
package io.fedcat.server.heap;
