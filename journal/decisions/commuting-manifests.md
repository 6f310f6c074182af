# Commuting manifests

Date: 2027-01-04. Area: workers. Status: decided.

## The problem

A plain Iceberg table has one pointer. A writer reads the snapshot, writes a new one with its files, and swaps the pointer if
it has not moved. Movers of different lanes touch nothing in common, yet all but one of them lose each round.

In fedcat a hand-off adds a manifest to a list in the cut, and a folder takes the list into the snapshot later. That needs a
folder, and a cap on the list. Is it worth it?

## Measured

Each mover copies one lane to a real Parquet file and manifest. Then all commit at the same moment, to three nodes. The swap is
played by a fold in the hand-off's commit, which writes real Iceberg metadata and is refused when its base has moved. Backing off
waits a random time of up to 100 ms, doubled after each refusal.

| Movers | Way | Commits sent | Median wait | Longest wait |
|---|---|---|---|---|
| 64 | manifests | 64 | 45 ms | 63 ms |
| 64 | swap, retrying at once | 1,706 | 3.3 s | 5.5 s |
| 64 | swap, backing off | 376 | 2.3 s | 9.8 s |
| 256 | manifests | 256 | 53 ms | 67 ms |
| 256 | swap, retrying at once | 23,131 | 14.0 s | 21.7 s |
| 256 | swap, backing off | 2,038 | 8.5 s | 80.4 s |

Folding the manifests afterwards took 115 ms for 64 and 226 ms for 256.

This is one run, with all movers as threads of one JVM, on a shared and overloaded machine of 32 cores. Committing
at the same moment is the swap's worst case, and a local disk its best: on an object store each lost round costs several requests more.

The experiment has left the tree with the swap. To repeat it:

```sh
git checkout f1e28c2
./mvnw verify -Dquick -pl workers -am -Dtest=none -Dsurefire.failIfNoSpecifiedTests=false \
  -Dit.test=ManifestRaceMeasurement -Dfailsafe.failIfNoSpecifiedTests=false
```

## The choice

Manifests. Retrying at once, the swap's commits grow with about the square of the movers, and each refused one leaves
metadata files to collect. Backing off sends fewer, but at 256 movers the unluckiest waited longer than two whole intervals.
