# Checking a write's grants where it enters

Date: 2027-01-05. Area: catalog. Status: decided.

> **Question.** How do we keep a principal that may only read from stopping writers, without turning away a grant that was saved a moment ago?
> **Choice.** The node that takes a write checks its kind before reading the body, and its tables before forwarding it. A failed check is repeated behind the read barrier. The state machine still checks everything.
> **Deciding number.** Under 100 forbidden requests a second, 1,192 of 1,359 honest commits failed. Now none fails in `ForbiddenFloodIT`.
> **Status.** Built, and tested on real processes. The costs per request below are estimates, and the checks' cost to honest writers has not been measured.

## The problem

We had [chosen](checking-access.md) to check writes only in the log, and guessed that a quota on their number would bound the harm. It does not,
because a write's cost is not its count. An independent review found that 16 alters in 1.3 KB are charged 64 MiB of the leader's memory allowance,
and that one forbidden commit of 3.9 MB held up a follower's cuts for 5 s. Our own test added a third way: a dozen readers with unfinished uploads
left no room for a writer's large commit.

## Where to check

These were weighed by reasoning. Only the last was built.

| Design | Verdict |
|---|---|
| Charge memory only for allowed requests, and still log the rest | Followers would still parse 4 MiB on their apply threads, and the log would still fill. |
| Check at the leader alone | Every node would parse and forward the flood, and the leader would take all of it. |
| Check by the node's own grants, with no barrier | A new grant would fail on a follower that lags. |
| Pass the barrier for every write | A round trip more for every commit. |
| Check by the node's own grants, and pass the barrier only to say no | Chosen. |

A stale *yes* is harmless, since the log decides. The leader checks forwarded writes again, for a follower that has not applied a revocation. A deposed
leader could be stale too, so the node that took the write confirms that denial behind its own barrier.

## What a reader can still send

- **Bodies.** The route, or the first bytes of a frame, say what kind of write follows. If the principal may make none of that kind, the bytes are dropped as they
  arrive. We considered closing the connection, but the client would lose its 403, and a new TLS handshake costs the node more.
- **Small frames.** A stream's window limits requests that wait, but not those that are rejected at once. So each rejection pauses its stream for 1 ms,
  which we estimate at a hundred times its cost.
- **Pins** are the one write that a reader may make. They could be padded to 4 MiB, came at 50,000 a second, and shared the leader's queue with claim renewals. They now have
  16 KiB and a quota of 1,000 a second. The pin flood in our test did not fail an honest commit on the old code, so these two limits come from reading, not from a failure.

The first version charged HTTP bodies to the readers' small pool on a node without security, where a request's rights were never worked out. `HostileBytesIT` caught that.

## The price

A 403 is no refusal, so a retry whose grant has gone since no longer gets the first outcome. It ends *unknown* until the grant is back. To spare the usual
case that doubt, the Java client counts the copies that it sent under a new id, and reports `forbidden` if every one got a 403.
