/** The real table: its producer, its worker processes and its scanners. */
package io.fedcat.harness.torture.workload.rows;
