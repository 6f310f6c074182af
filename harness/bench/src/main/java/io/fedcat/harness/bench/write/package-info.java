/** Publishers, movers, correctors, schema editors, the folder and the collector. A table's all run on one thread. */
package io.fedcat.harness.bench.write;
