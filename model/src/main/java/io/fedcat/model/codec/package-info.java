/** What the values are encoded with. It knows none of them: each brings its own {@link io.fedcat.model.codec.Packing}. */
package io.fedcat.model.codec;
