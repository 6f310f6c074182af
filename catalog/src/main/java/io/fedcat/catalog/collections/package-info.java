/** Immutable collections for the state's largest parts, where a tree of nodes would cost too many trips to memory. */
package io.fedcat.catalog.collections;
