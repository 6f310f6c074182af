/**
 * The call stream: an HTTP connection, upgraded to carry cuts and writes as small frames, many at a time and answered in
 * any order. {@code model/README.md} specifies it.
 */
package io.fedcat.model.stream;
