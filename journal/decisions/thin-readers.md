# Thin readers

Date: 2027-01-10. Area: catalog. Status: decided.

**Problem.** [The Estate with a million tables](../runs/estate-million-at-ba963e03.md) had no valid run. Its generators needed over 13 cores and two heaps of 33 GiB. Beside three nodes of 6 cores, a machine of 32 has 14.

**Choice.** With `--thin-readers`, nine in ten readers are a small client on plain sockets, and an idle table's record is five numbers until something is done to it.

**Deciding number.** The generators take 10.0 to 10.4 cores, and send 0.3 to 0.5 ms late at p99. [Three runs in a row](g1-on-jdk-25.md) were valid.

## What a thin reader keeps

A prototype had one connection for each client, and neither asked a second node nor decoded differences. That spares the nodes work which real clients give them, and it cannot judge a fault.
So these rank the nodes by their shares, keep two streams, ask another node after 20 ms, rest in a lasting overload, and apply every difference.
Every cut's fingerprint goes to the writers' record. A whole table with the version and the CRC of the last one that was decoded takes that one's fingerprint.

They do not merge, order or throttle their cuts. The other tenth are shipped clients, and the report gives their waits apart. In a small run with faults, both kinds had a p99 of 21 ms.

Their thread looks at its sockets every 250 µs and never sleeps on them, so that no node pays for waking it. That adds up to 0.25 ms to a wait.

## Figures

Measured on 32 cores of an EPYC VM.

| | First run | With the changes below |
|---|--:|--:|
| Generators' cores | 11.3 | 10.0 to 10.4 |
| A thin cut | 35 µs | 31 to 33 µs |
| Lateness, p99 | 1.9 ms: void | 0.3 to 0.5 ms |
| Making a million tables | 137 s | 124 to 147 s |

The first run had turns of 150 µs, heaps of 14 GiB in place of 22, and faults.

## Wrong guesses

- That a thin cut would take the prototype's 25 µs.
- That making the tables was limited by the generator's two threads. With ten, it takes as long. We did not find the limit.
- The writers' threads still wait for a core nearly as long as they run, so the commits' p99 in these runs is partly the generator's.
