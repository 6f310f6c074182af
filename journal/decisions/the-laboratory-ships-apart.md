# The laboratory ships apart

Date: 2027-01-08. Area: catalog. Status: in use.

The `fedcat` command imported the benchmarks and torture, so they and ZooKeeper were on every node's class path. The archive had 244 MB
without Trino's plugin. The target was 140.

## What each step gained

| Step | MB | From |
|---|---|---|
| Spark's plugin ships apart | about 55 | the remainder |
| DuckDB for one platform | 55.4 | archives of 186.1 and 130.7 MB |
| The laboratory leaves | 2.7 | an earlier review; this step is for the structure |

The archive has 130.7 MB for `linux_amd64` and 128.3 for `linux_arm64`, which was built but not run. `release/check` holds the limit.

## How the commands are found

`harness/lab` depends on `cli`, and has a main class of its own, which the launcher starts for `torture` and `bench*`. A `ServiceLoader`
would have needed the launcher to choose the class path all the same, and have cost every other command a search of 140 jars.

## An overlay, or a whole archive

An overlay of only the laboratory's jars would have had 3 MB. But the assembly plugin cannot subtract one module's libraries from
another's, and a list by hand goes stale. Neither way was built. The laboratory's archive is whole instead: 188 MB, for any platform.
So a cluster that `torture` or `bench` starts by itself still runs on the laboratory's class path.

## What went wrong

- Taking ZooKeeper's module out of `cli` silently took Snappy back from 1.1.10.12 to Kafka's 1.1.10.7, because Maven takes the nearest
  version. A comparison of the lists of jars showed it. The root now manages that version.
- We took DuckDB's classifiers from the names of its native libraries. Those for macOS and Windows did not resolve, so those systems get
  the jar with all platforms.
- A release on the wrong platform would have started, and failed at its first query. The launcher now refuses it.
