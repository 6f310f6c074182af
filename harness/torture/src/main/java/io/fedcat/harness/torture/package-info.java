/** {@code fedcat torture}: a run records a history, and a judge that knows only the documents checks it. */
package io.fedcat.harness.torture;
