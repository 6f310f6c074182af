/** The pure catalog in this JVM, behind the real client, for tests that leave the nodes alone. */
package io.fedcat.local.memory;
