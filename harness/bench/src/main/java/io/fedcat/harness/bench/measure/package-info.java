/** Times, as histograms by series and second, which add up across threads and processes without loss. */
package io.fedcat.harness.bench.measure;
