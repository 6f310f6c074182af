/**
 * Checks every cut. Its client checks freshness and order at once, and takes a fingerprint of the content. The generator
 * that writes the table compares that with its own record of the commits, as soon as the record is complete that far.
 */
package io.fedcat.harness.bench.check;
