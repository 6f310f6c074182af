# What a cut buys, against UNION ALL

Date: 2027-01-08. Area: stores. Status: past.

`UnionAllMeasurement` moves 2,000 events a second through all three stores, and reads the table 50 times in each of three ways. In the unions, each store shows exactly the rows that
belong in it when its scan begins, which is the best that movers could do without a catalog.

| Query | Wrong answers | Rows doubled | Rows missing |
|---|--:|--:|--:|
| `UNION ALL`: Kafka, PostgreSQL, Iceberg | 41 of 50 | 37,472 | 0 |
| `UNION ALL`: Iceberg, PostgreSQL, Kafka | 8 of 50 | 0 | 7,939 |
| one cut | 0 of 50 | 0 | 0 |

That is one run without faults at 7ca8048, on 8 cores of a machine of 32 with a load of 96 to 146. Slower scans give more. To repeat it:

```sh
./mvnw verify -Dquick -pl demo -am -DskipITs -Dtest=UnionAllMeasurement -Dsurefire.failIfNoSpecifiedTests=false
```

Like `demo --stores real` and `./mvnw verify -Plong`, it fetches and starts the servers itself. As root, PostgreSQL needs `unshare`.
