/** The coordinator: it starts nodes and generators, deals the faults, and gathers what was measured. */
package io.fedcat.harness.bench.run;
