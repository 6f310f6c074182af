/** The clients, well and badly behaved. */
package io.fedcat.harness.torture.workload;
