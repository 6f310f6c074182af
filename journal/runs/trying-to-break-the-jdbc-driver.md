# Trying to break the JDBC driver

Date: 2027-01-10. Area: queries. Status: done.

Somebody who did not write [the driver](../decisions/our-own-jdbc-driver.md) used it against a real SQL server with TLS.

| Trial | Outcome |
|---|---|
| A server killed in mid-batch | [The counts were false](../bugs/queries/a-jdbc-batch-that-lost-its-server-counted-nothing.md). Fixed |
| `cancel` and `setQueryTimeout` on changes, and with a frozen server | [They were ignored](../bugs/queries/jdbc-ignored-a-time-limit-or-a-cancellation.md). Fixed |
| Nested values, parameters' types, `setObject` with a type | [Four faults](../bugs/queries/jdbc-misreported-nested-values-and-types.md). Fixed |
| A `Timestamp` in 34 conditions, in New York | 12 were right, 22 were refused with the cast to write, and none was wrong. `? - INTERVAL 1 DAY` and `date_trunc('hour', ?)` are among the refused |
| HikariCP, with 5 threads on 3 connections that return open results and listings | 30 of 30 rows were saved, each once |

Left as it is:

- `Connection.abort` is refused. `setNetworkTimeout`, `setSchema` and `setTransactionIsolation` are accepted and have no effect.
- `prepareStatement` and the listings have no time limit, so they wait for a frozen server.
- The release holds the driver's 33 MB once. It has its own renamed Arrow, gRPC, Netty, Guava and Jackson, since an application uses it without `lib/`. Only a driver without Arrow's would be much smaller, so the limit stays at 170 MB.
