/**
 * A catalog on a store of keys. Each table is one value, and each commit a conditional write of it. The rules run in the
 * generator, which costs the store nothing, and claims are never renewed, which spares it those writes.
 */
package io.fedcat.harness.peers.keyed;
