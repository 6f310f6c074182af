# The first round of tuning

Date: 2027-01-04. Area: catalog. Status: past.

All figures here are measured. Most are single runs on shared machines, good only for choosing the next step;
[docs/performance.md](speed-at-7ca8048.md) has the alternating runs of the result.

## HTTP/1.1 against a stream of frames

The baseline (`a4ee56a`) sent each cut and write as an HTTP request, and a client with many writes under way needed a
connection for each. Earlier research had plain frames at up to twice HTTP's rate, and batching at three to five times.
So the client now upgrades one connection and sends frames, which one turn of an event loop writes together.

| On 8-core VMs, nodes of 2 cores | Hand-offs/s |
|---|---|
| HTTP/1.1, RocksDB | 14,900 to 18,500 |
| Call stream, segment log | 22,200 to 32,500 |

The log changed in the same step, so we cannot split the gain. The price is a round trip for each new connection, and that
a proxy must pass upgrades on. The binary cut stays available over HTTP for other clients.

For the release we did split it, by running the commit that brought the stream in turn with its parent, on a quiet machine of 32 cores. Tidewater was timed
for 10 s after 12, and `--mode commits --node-cores 2` for 6 s after 15.

| | HTTP/1.1 (`c7028c7`) | Call stream (`22f3039`) |
|---|---|---|
| Tidewater: cut p99, ms | 3.4 / 3.0 / 2.2 | 2.6 / 2.1 / 2.2 |
| Cores of the nodes | 5.5 / 5.7 / 5.8 | 5.4 / 5.3 / 5.5 |
| Cores of the clients | 4.8 / 4.9 / 4.8 | 4.7 / 4.3 / 4.6 |
| Hand-offs a second | 10,781 / 8,564 / 9,423 | 12,377 / 10,703 / 13,382 |
| Cores of their nodes; of their clients | 5.8 to 5.9; 1.7 to 2.0 | 4.4 to 4.8; 1.1 to 1.2 |

So the stream by itself saved cuts about 6% at each end, and gave hand-offs a third more on fewer cores. Its larger gain came later, from
[going past Vert.x](second-tuning.md). Both sent 640 bytes for each cut, by a count that leaves out HTTP's headers. All six runs of hand-offs had
stale cuts, from the bug that `c7028c7` brought and `c727ee7` fixed.

## What the profiles said

**Commits.** Half a minute into a run, the optimising compiler took 37% of a two-core leader. We had expected the log.
With less inlining, one VM went from 22,200 to 32,300 hand-offs/s, and the compiler to 16% on another. What is left is
flat: the event loops 24% (a third of that is JSON), applying 22%, collection 11%, the log 8%. Reaching ZooKeeper's rate
and beyond will take a binary form for commits and a cheaper memory of outcomes, not flags. The parallel collector was
far worse (12,500), and promoting objects sooner changed nothing.

The profile also showed writes going through a follower for no reason: late replies kept pointing the client back at it.

**Cuts.** On a one-core node, `send` alone took 31%, and finding and encoding the cut about 2%. The peer loop took 24%,
running rounds back to back.

| Cut p99, ms | Tidewater, 4 cores | 200,000 cuts/s, 2 cores |
|---|---|---|
| As it was | 1.9 | 19.7 / 11.6 / 13.0 |
| **Rounds 0.25 to 0.3 ms apart** | 1.9 | 7.6 / 10.2 / 7.8 |
| Event loops pinned to cores | 4.4 | 8.1 |
| Both | not run | 5.2 / 7.7 |
| ZGC | 17.8, and 2 GiB resident | not run |

The generator was late in the first run "as it was" at 200,000, in the pinned one beside it, and under ZGC. We kept the
spacing. Pinning (`251962d`, removed in `06e163f`) helps near capacity, but one set of defaults must serve, and nodes that
share a machine would all pin themselves to the same cores. Its one bad run is thin evidence; it deserves a second trial.

## Wrong guesses

- That a fixed wait before resending a write was harmless. A slow leader was then sent three copies of everything. We
  reasoned this from a run that collapsed, and did not isolate it.
- That pinning would matter as much as in earlier research, where it took a p99 from 15 ms to 1.
- That 8-core VMs could rank settings by latency. Twenty runs measured only the generator.
- That the runs above predicted capacity. They passed 200,000 cuts/s for 12 s, while the capacity search on another machine
  stopped at 92,000 to 130,000, and the ceiling's at 168,000. We have not found out why.
