/** A table on the wire, as its differences from the one that the reader holds. */
package io.fedcat.model.delta;
