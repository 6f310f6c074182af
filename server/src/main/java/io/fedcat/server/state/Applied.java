package io.fedcat.server.state;

import io.fedcat.catalog.Catalog;

/** A catalog, and the last entry that it includes. */
public record Applied(long index, Catalog catalog) {}
