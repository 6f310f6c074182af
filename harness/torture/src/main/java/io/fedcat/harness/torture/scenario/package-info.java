/** Whole runs, from starting a cluster to learning the last outcome. */
package io.fedcat.harness.torture.scenario;
