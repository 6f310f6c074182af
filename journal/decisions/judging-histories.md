# Judging histories

Date: 2027-01-04. Area: testing. Status: decided.

## The problem

The promises are about what clients see while things fail. A test that shares the catalog's logic shares its mistakes,
and one that goes through the Java client sees what the client lets through: it retries, and holds back an old cut. So
the checker was written from the documents and the public API alone, and had to judge some hundred thousand calls a
run, with unknown outcomes among them.

## Choices

The alternatives below were reasoned about, not built. The figures of the runs are in
[docs/reliability.md](../runs/torture-and-promise-checks.md).

**No search for a linearization.** A general checker, such as Porcupine or Knossos, searches orders, at a cost that can
grow exponentially with the calls that overlap. Here a partition leaves hundreds of calls open at once. But the catalog
states its order: commits and reads carry versions, and grants carry tokens. So the judge only has to test that order
against real time, which is a sort, and replay it.

Claims have no versions, so nothing states where a takeover falls among the commits. Each claim gets an unseen moment,
its end, which must follow all its uses and precede all that shows it gone. With the two stated orders that makes a
graph, and one pass over it finds a cycle or a moment that has no time left. Cuts narrow each commit's span first. That
is what catches a commit which overlaps a takeover, but lands after the new holder's first cut. The check never blames a
legal history. It may miss a fault that only a choice among several causes would show, as when a commit with two
tokens is refused and either might have ended.

**Settle every unknown outcome.** The usual way is to let an unknown commit count either way, which forks the model.
Ids make a retry safe, so the run retries until each has an outcome. The judge then knows every version's commit, and a
version without one is itself a violation. The retries are late messages to the catalog, and so test 6.2 as well.

**Record at a proxy.** A worker that is killed after sending a commit cannot report it. A log in the worker, written
before each send, would have needed a hook in the client. A proxy in the run's own process needs none, and puts every
time on one clock. Its spans lie inside the worker's, so they are stricter.

**Paper tables beside a real one.** Real workers behave well, so with them alone a missing token check would show only
when a freeze happened to hit the right moment. Tables without stores let writers misbehave all the time. The second
and third runs, of 170 s each, saw 2,246 and 2,420 requests refused for an ended claim.

**Digests, not rows.** Every value follows from the row's place in the log, so the history holds only what was appended
and a digest of each scan. A correction is spelt out as its commit's author, so it cannot be parted from its version.

**Judge refusals too.** A catalog that refuses everything passes every safety check. So each refusal needs a reason at
some version that it could have met, and a stranded node may not answer even when its answer would be right.

**Two seconds, on a busy machine.** 5.2 is the one promise about time. The limit is not padded. Instead each node's
`/healthz` is polled, and time in which that took over 200 ms does not count, since the promise is for a running node.
The price: a node whose HTTP threads are all blocked is excused.

**Full disks and wall clocks without root.** A small tmpfs needs root. `prlimit --fsize=0` on the running node does
not, and can be lifted again, but gives `EFBIG` where a full disk gives `ENOSPC`. libfaketime reads its offset from a
file, so a leader's clock can jump without the restart that would cost it its place.

## Wrong guesses

- `corrupt-disk` first favoured large files. In its first two runs it hit RocksDB's options and its diary, which matter
  to nobody, and the largest file of all was a native library. It now favours the files written last, and skips the
  zeros at a file's end.
- Nodes first ran with the JVM's defaults. A run of 40 s, with its build, took 339 s of CPU, and an episode with a
  restart about 10 s. With only the quick compiler and four processors each, such an episode took about 6 s. Both were
  single runs on a shared machine.
- The proxy first spoke only HTTP. When the client moved to the call stream, no worker got past it, and every run failed
  at its start. Turning frames into HTTP requests would have left the node's end of the stream untested, so the proxy
  relays frames and reads the writes among them.
- Dropping a table under a mover that had already staged its rows seemed the dangerous case, and it was harmless. The
  bug was one step earlier, and a mover that nobody had frozen found it by chance. The fault now holds a mover at both.

## Zones, restores and old guests

For the release, an independent review listed the promises afresh from the requirements and the documents.
No run had lost a zone, failed a node during a restore, or used TLS between machines. Nothing under faults checked 11.3, 11.4,
the tokens and ids of 11.2, or that a revocation outlives a restart.

A restore is weakest while one voter holds the backup and an empty majority could outvote it. The first version struck at
any time in the 1.5 s after the nodes were up, and three of its four timed blows came after the cluster already served. It now
strikes within 250 ms of the start or of the election, and about half come before.

Planting a bug takes reading the code, so each new check was made to fail from outside, once, in a scratch copy:

| What was done | Reported under |
|---|---|
| The cluster was founded without its backup. | 11.1 |
| A version that was not lost was asked for as if it were. | 11.3 |
| The quarantine was lifted early. | 11.4 |
| The zone's client knew only one node, in its own zone. | zones |
| A revoked key was added again a second later. | security |
| A saved history was edited to say that no field was unique. | 1.3, 2.1, 2.4, 5.6, 11.1 |
| On VMs with TLS, a preloaded library made syncs do nothing, and all nodes lost power. | 6.4, 8.1, security, progress |

`RestoreTest` has the histories that reuse a token or a table id.

A second review found that no fault run met unique fields, cold binary cuts, bad input or an overload with TLS, that none demanded 9.3, and that
nothing looked at the syncs of directories. Its checks come on request, so the usual load is what it was.

| What was done | Reported under |
|---|---|
| One of the vandal's commits was sound. | 1.4, 3.1, 8.2 |
| The rebooted voter kept its witness. | 5.1, 9.3 |
| On VMs, a partition was said to last 4 s longer than it did. | 5.1 |
| Only a minority's syncs were slow. | `SyncsLongIT`, which also takes each kind of sync out of its own trace |
| The limits of columns and pins were understated. | `LimitsIT` |

`AddedColumnsTest` has cuts with a wrong mark or key. The check of `Retry-After` was not made to fail, and neither were `crowd`, `stall-then-kill` and `far-replica`,
which only set the stage for older checks. We had expected `reboot-without-one` to catch the planted bug in which an old disk votes. In one short run it did not.

## Starved nodes

One run (`rush`, seed 209) did not recover from `reboot-all` in 90 seconds. It had shared its cores with a build of far higher
priority. We did not know whether the nodes were only slow, or stuck.

We repeated it on VMs of 8 cores, on the code of f1e28c2. Eight busy loops at nice 0 began when the load did, beside
`nice -n N fedcat torture --scenario rush --seconds 80 --seed 209 --replicas 2 --faults reboot-all`. One run each:

| `N` | The voters served again after | Share of that time in which a voter was down, or late with `/healthz` |
|---|---|---|
| 5 | 28, 27 and 23 s | 20 to 43% |
| 10 | 51 and 57 s | 28 to 56% |
| 14 | **not in 90 s** | 73 to 92% |
| 19 | **not in 90 s** | 98 to 99% |

At 19 the JVMs had not begun to listen when the time was up. At 14 they took about a minute to. Then two voters waited 50 s more for an
answer from the third, which had opened, and after that leaders lasted about a second each. We did not find out why that answer
took so long. The harness's relays between the nodes were starved too. No run gave a wrong answer.

So recovery slows with the share of the processor, and we left that as a limit. What must not happen is that the backlog keeps
the nodes down once the famine ends. `reboot-all-starved` checks that.

Reading the code later gave a guess at the long silence. A rebooted voter needs an answer from each other voter in two
rounds in a row, within a second each, and a timeout also drops the connection. A starved voter may seldom manage that.
`6f8e0da` doubles the timeout after each such round, up to 8 s. It passes a test that plays a slow voter, but we did not
try it on starved nodes, and removed it. It has a price: one frozen voter makes each round last 8 s, and `vouch` goes by the
last round, so it could overlook a disk that has just come back.
