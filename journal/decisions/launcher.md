# How bin/fedcat builds and starts

Date: 2027-01-04. Area: testing. Status: decided.

## The problem

`bin/fedcat` must work in a fresh checkout, and follow edits. But the nodes of `cluster up` keep running from its jars,
and a JVM whose jar is rewritten fails at the next class that it loads. Scripts also call it in loops, so its start-up
is felt.

## Building

Running Maven in the checkout was rejected without being tried. It rewrites jars under running nodes, and it collides
with a `./mvnw verify` under way.

So the launcher copies the sources, builds the copy, and names the result after a checksum of their content. A finished
build never changes. The price is a whole build after any edit: 6 to 12 seconds, measured with the libraries already
downloaded. Builds share the libraries by hard links, so none needs to be deleted to save space.

One shaded jar was not tried. It would copy every library at each build, and service files would need merging.

## Starting

Measured with `table show` against one node, on JDK 17. Each figure is the median of 15 runs, taken in turn on a machine
that was busy with other work, so only the differences mean much.

| | ms |
|---|---|
| The JVM's defaults | 991 |
| Only the quick compiler, and the serial collector | 861 |
| Those, and classes recorded at build time (AppCDS) | 554 |
| All that through `bin/fedcat`, with its checksum | 568 |

Describing all 11 commands to picocli took 369 ms, against 247 ms for one (both measured with `--help`). So only the
command that is named is described, and a new command costs the others next to nothing.

The first measurement of recorded classes showed almost no gain: 952 ms against 993. That checkout had a space in its
path, and the JVM had loaded none of the libraries from the record. The same record worked from a plain path. A path
with a space is only slower, so it is left at that.
