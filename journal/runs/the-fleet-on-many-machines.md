# The Fleet on many machines

Date: 2027-01-08. Area: catalog. Status: past.

One catalog of 12 nodes served 250,000 cuts and 10,000 commits a second, over 100,000 tables, for 15 minutes. One of 32 nodes served a million cuts a second for as long,
but **only 27,500 of the 50,000 commits a second** that it was offered beside them. No cut failed, and no answer was found wrong.

## With thin replicas

These are the newest runs, one of each. **All are void**, because the machines' hosts were busy. The Fleet's voters lost 1.0 to 1.9 of their 8 cores to other tenants.
The nodes and the ceiling ran on JDK 25 with [ZGC](../decisions/generational-zgc.md), and `4b3ba48` on JDK 17.

| | The Fleet, with the servers of `048999b` | Its peak, at `1fa2eab` |
|---|---|---|
| Voters + replicas; generators | 3 + 9; 8 | 3 + 29, the replicas of 6 cores; 22 |
| Cuts/s; commits/s, for 15 minutes | 249,992; 10,251 | 999,956; 27,532 |
| Cuts that failed; wrong answers | 0; 0 | 0; 0, but see below |
| Cut p50 / p99, ms | 26.5 / 158 | 66 / 338 |
| The ceiling's, for 30 s | 10.7 / 76 before, and 7.5 / 140 after | 17.8 / 95 after, with a tenth of the cold tables |
| Times the ceiling's | 2.5 to 3.6 / 1.1 to 2.1; the target is 2.5 | 3.7 / 3.6; the target for the p99 is 3 |
| `4b3ba48`, for 60 s on the same machines | 52.5 / 162 | not run |
| A replica's heap; its most resident | 640 MiB; 961 MiB | 1,500 MiB; 1,859 MiB |
| A replica's start under load, until `/readyz` | 2.3 s | |

The Fleet's run includes that replica's kill and restart, in its last half minute. Its longest wait, 3.0 s, came shortly before the kill, and we do not know why.

**The peak failed.** The leader turned 5.3 million writes away, there were five elections, and some writes waited until their ids were forgotten. The benchmark cannot check the cuts
of such a write's table from then on, so about an eighth of the cuts went unchecked. Near the end the leader was feeding the replicas, at 108 MB/s, which they choose when the followers fail them
or are slow. We have no profile of this run. [The peak's writers alone](../decisions/retention-updates.md#the-fleets-peak-writers) do far better.

## With full replicas

The rest of this page is from before [replicas became caches](../decisions/thin-replicas.md). The figures are those of commit `7ca8048`, from one run each. † marks a void run, whose generators were over 1 ms late at p99. **All but one are
void**, because [the machines](#the-machines) were busy with other tenants. They show what was carried, and their waits include that lateness.

A million cuts a second on 32 nodes, and the curve from 3 to 24 nodes, were last run at an earlier commit. They are in [the journal](larger-runs.md).

![The waits of each second of the Fleet](data/scaling.png)

## Against our targets

| Work | Target | Result | |
|---|---|---|---|
| The Fleet for 15 minutes, on 12 nodes† | cut p99 of 10 ms | 142 ms; the ceiling had 33 ms† | **missed** |
| | commit p99 of 25 ms | 92 ms | **missed** |
| | no drift | a typical second's p99 was 143 ms in the first minute and 106 in the last; such noise would hide it | **not shown** |
| | 6 GiB a node | 5.5 GiB | reached |
| Its peak | 50,000 commits/s | 26,000 to 39,000†, and both runs ended early | **missed** |
| | 1,000,000 cuts/s | not run; an earlier commit carried them | **not shown** |
| | cut p99 of 10 ms | not run; a quarter of the load misses it | **missed** |
| Capacity at 6, 12 and 24 nodes | 80% of linear | not run; no earlier commit showed it | **not shown** |
| Leader lost under the Fleet† | 1.5 s without service | the longest wait for a cut was 0.51 s | reached |
| An empty replica joins the Fleet† | serving in 30 s, with the others' p99 unharmed | 22 s; 71 ms in a typical second, as before | reached |
| An empty voter joins the Fleet† | the same | 38 s; 120 ms against 66, and a longest wait of 1.7 s | **missed** |
| One of three zones lost | keeps serving | no cut failed; the longest wait was 0.29 s at 2 ms apart†, and 3.2 s at 30 ms | reached |
| A slow replica† | slows no one else | a typical second's p99 was 51 ms, against 50 | reached |

## The machines

Every node and generator had its own virtual machine of 8 AMD EPYC cores. Their traffic went through tunnels in user space, which used the same cores,
and a round trip took about 2 ms. During the Fleet, the median machine lost 0.8 of a core to its host, and the two followers lost 1.3 and 2.6.
We did not choose among the machines, and have not measured on a data centre's own network. Earlier commits had shorter waits on twice
the nodes, and [much shorter on calm hosts](busy-hosts.md). These runs cannot say whether the code has become slower too.

## The Fleet

[fleet.json](../../workloads/fleet.json) has 100,000 tables and 20,000 clients. The 15 minutes include both joins and the loss of the leader.

| | The Fleet† |
|---|---|
| Voters + replicas; generators | 3 + 9; 8 |
| Cuts/s; commits/s | 249,992; 10,273 |
| Cut p50 / p99 / p99.9, ms | 34 / 142 / 227 |
| The ceiling's†, which has no consensus, for 20 s | 7.7 / 33 / 58 |
| Commit p99; hand-off lag p99, ms | 92; 510 |
| The generators' lateness at p99, ms | 2.4 |
| Cuts checked; failed; wrong | 237,244,490; 0; 0 |
| Connections and calls turned away | 0 |
| Cores of a voter / a replica | 1.6 to 1.9 / 1.4 to 1.6 |
| MiB/s to peers from the leader / both followers; to readers from a replica | 7 / 29; 37 to 51 |
| Heap, GiB; least in use at the start, and near the end | 5; 1.0 and 1.6 |
| Largest node, MiB resident; a voter's disk, GiB | 5,634; 2.9 |
| Elections that no fault of ours caused | 0 |

### What limits it

1. **The machines.** The ceiling alone misses 10 ms three times over. A node's machine had about three cores busy, and half of that was fedcat.
2. **Round trips.** The ceiling makes one. A cut from a replica makes [three in a row](a-replicas-wait.md): to the replica, to its
   voter, and to the leader. So it needs three machines to be running.
3. **The collector** took 1.4 to 3.9% of a node's time, and most where the host took most. Over 1%, a pause is in the p99.

## The peak's commits

[Later code](../decisions/retention-updates.md#the-fleets-peak-writers) saved 45,000 and 49,000 a second for 15 minutes, and every write got its outcome. This section is of `7ca8048`.

At [the Fleet's peak](../../workloads/fleet-peak.json), writers work five times as often. We offered those 50,000 commits a second beside fewer cuts.
Both runs ended early and left no report, so these are the ranges of every fifth second, mostly in the warm-up.

| | First run† | Second run† |
|---|---|---|
| Voters + replicas; generators | 3 + 6; 8 | 3 + 3; 6 |
| Cuts/s, of which none failed in those seconds | 100,000 | 50,000 |
| Commits saved a second | 26,000 to 35,000 | 35,000 to 39,000 |
| Calls turned away a second | 36,000 | 25,000 |
| Cut p99, ms | 90 to 140 | 54 to 60 |
| The leader's time in collections; cores lost to its host | 6.7%; 1.3 | 5.6%; 0.2 |
| Ended after this much load | 62 s | 25 s |

**In each run a write starved.** It got no outcome for over 20 s, while about a million others did. Its id was then
[forgotten](../../docs/promises.md#6-three-outcomes), and the benchmark stops at that outcome, since it can no longer check the table. No promise was broken.
We take the refusals to be those of the leader's full queue of writes, after which a writer asks again at once and keeps no place in line. We have not proved that.
An earlier commit [saved 46,000 a second](larger-runs.md#the-fleet) for five minutes, on other machines and from 27 generators.

## Failures and upkeep

Under the Fleet's load†. The joins came when the history was full, and count from the launch of the process until `/readyz`.

| | For | A typical second's cut p99 / commit p99, ms | Longest wait for a cut |
|---|---|---|---|
| Before | 30 s | 71 / 53 | 279 ms |
| A replica joins | 22 s | 71 / 57 | 248 ms |
| Between the joins | 30 s | 66 / 52 | 395 ms |
| An erased voter joins, and is sent a snapshot | 38 s | 120 / 74 | 1,696 ms |
| Before the next | 30 s | 107 / 71 | 289 ms |
| The leader is killed | | 401 / 557 at worst | 514 ms |
| It starts again, on its own disk | 17 s | 224 / 122 | 506 ms |

The erased voter could vote after 24 s, and the longest wait came 2 s later. It had been feeding the replicas. That work fell to the
follower with the busiest host, and the p99 stayed up after the join.

The next are [zones.json](../../workloads/zones.json), on 9 nodes. Each of three zones had a voter and two replicas. Clients read from their own
zone, and none were in the one that was lost. No cut failed.

| | Longest wait for a cut | A typical second's cut p50 / p99, and commit p99, ms: before | After |
|---|---|---|---|
| One replica held to 2 Mbit/s for 30 s† | 586 ms | 14 / 50, 26 | 12 / 51, 27 |
| The leader's zone cut off, 2 ms apart† | 285 ms | 13 / 46, 27 | 11 / 22, 32 |
| The leader's zone cut off, 30 ms apart | 3,195 ms | 45 / 116, 96 | 44 / 91, 124 |

The slow replica's readers left it within a second. The voters sent their peers 8.0 Mbit/s in all, against 6.6 before.
At 30 ms there was a new leader within half a second, yet some cuts and commits waited about 3 s. Their clients were trying the nodes of the lost zone in turn, which [has been fixed](../decisions/one-round-trip.md).

## Sizing

This is rough, and from one run. Check it with `fedcat bench` and your own workload.

| For | Allow |
|---|---|
| Voters | three, or five to outlast two failures. More voters do not serve more commits |
| Cuts | one node of 8 cores for each 24,000 cuts/s of Fleet-like tables, or more nodes for shorter waits, and one more in each zone. Up to 50,000 of one table, [three voters do](speed-at-7ca8048.md) |
| Commits | 10,000 a second with ease. Offered 50,000, it saved 45,000 to 49,000. Every voter applies all of them |
| Heap | 640 MiB on a replica. On a voter, three times the live data: about 1 GiB for 100,000 tables. The rate of commits makes no difference, since history is on disk |
| Network | 2 kB for each cut. A voter also sends about 140 bytes for each commit to each replica that it feeds |
| A voter's disk | 8 GiB for the Fleet. Replicas need none |
| Open files | two for each client that reads from the node. A node keeps 400 and a thirty-second of its limit, and turns further clients away |
| Zones | a voter in each, and replicas enough for the zone's own readers. Every cut still waits for a round trip between zones |

## Ten times the Fleet, on paper

A million tables, 200,000 clients, 2,500,000 cuts and 100,000 commits a second.

| | Needs | Fits one group? |
|---|---|---|
| Cuts | about 100 replicas at the Fleet's rate, and 5 GB/s to clients | yes |
| Commits | three times what the leader saved above | **no** |
| Feeding | 3 GB/s from two followers | **no**: it needs five voters on 10 Gbit/s at least, or replicas that feed replicas |
| Heap | 16 GiB live, so 50 GiB a node | yes, with a concurrent collector |
| An empty replica | nearly four minutes to join | it misses 30 s |

Ten times the readers needs only more replicas, until feeding them fills the followers' network. Ten times the writers needs
five to ten catalogs, divided by namespace. No commit or cut could span two of them.

## To repeat it

Start [voters](../../docs/operating.md#founding) and [replicas](../../docs/read-replicas.md) with `unsecured: true`, and raise the limit on open files. Give the
coordinator a machine of its own. `URLS` lists every node.

```
FEDCAT_JAVA_OPTS='-Xms5g -Xmx5g -XX:+AlwaysPreTouch' bin/fedcat server --config node.yaml
bin/fedcat bench workloads/fleet.json --duration 900 --catalog URLS --listen 0.0.0.0:7600 --generators 8 --report runs/fleet.fedcat.json
nice -n -10 bin/fedcat bench-generator COORDINATOR:7600 --heap-gib 8 --cores 7    # on each generator's machine
harness/digest runs --in-detail
```

- **The generators** are told of one core fewer than they have, so they do not pin their readers, which [would wait behind the tunnel](busy-hosts.md#what-did-not-make-the-runs-valid).
- **The ceiling** is `--system ceiling --warmup 15`, against `java -cp 'JARS/*' io.fedcat.harness.peers.ceiling.CeilingServer 7400 URLS 0.0.0.0` on each node, with a
  node's JVM options. It runs [a twentieth of the commits](../../workloads/fleet-ceiling.json), since its writers push each table to every node.
- **The peak's commits** are `fleet-peak.json` with a lower `cuts_per_s`, on heaps of 12 GiB.
- **The zones** have heaps of 2 GiB and two generators. Set `zone` on the nodes and `FEDCAT_ZONE` on the generators. One run, with
  `--warmup 20 --duration 75`, had the slow replica and then the lost zone. That at 30 ms had `--warmup 15 --duration 24`.
- **Faults** were dealt by hand.

[performance/scaling.txt](data/scaling.txt) has the digest of every run, with the times of its faults, and `harness/plot-scaling` draws the plot from it.
