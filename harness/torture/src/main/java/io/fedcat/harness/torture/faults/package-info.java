/** What is done to nodes, links, disks and workers, and the recovery that is demanded afterwards. */
package io.fedcat.harness.torture.faults;
