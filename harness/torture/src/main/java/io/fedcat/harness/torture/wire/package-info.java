/** Plain HTTP to the nodes, through which every call is recorded. */
package io.fedcat.harness.torture.wire;
