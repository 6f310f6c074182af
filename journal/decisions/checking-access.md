# Checking access

Date: 2027-01-04. Area: security. Status: decided.

## The problem

A cut must cost next to nothing more with security, and nothing more without it. Yet a revocation has to reach call
streams, which stay open for days, and any node serves, including one that has not applied the revocation yet. Tokens
count upwards, so anyone could guess one and commit under it.

## Where to check

These were weighed by reasoning. Only the last was built.

| Design | Verdict |
|---|---|
| Check the credential with every cut | A hash or a signature for each cut, and the credential in every frame. |
| Check at the upgrade, and close streams when grants change | A follower that lags serves a revoked key meanwhile, and turns a new one away. One changed grant must not close 20,000 streams. |
| Short-lived tickets that the catalog signs | No lookup, but revocation takes as long as a ticket lasts. |
| Check the credential once, and its rights against the catalog that the barrier hands out | Chosen. |

Keys and grants are one immutable value in the catalog. A connection keeps the rights that it last worked out, with the
value that they came from. A cut compares that reference, and looks its table up among the principal's own grants. So
access is exactly as fresh as the cut, with no round of its own. In a profile of a follower at 30,000 cuts a second in all, on a busy
machine, that was 0.8% of its processor time, and encrypting and decrypting was about 18%.

A request that fails the check on what the node has applied goes through the barrier and is checked again. Otherwise a key
would not work on a follower just after it was made. The price is that strangers can cause rounds, which are shared.

**Writes are checked in the state machine.** On the node that takes a write, the check would race with a revocation, and a
403 would not be a refusal: another copy of the write may be in the log. In log order it is an ordinary refusal, and
a retry gets the first outcome even if the grant has gone since. The price is a log entry for each forbidden write, hence
the quota on writes. That price proved too high, and writes are now [checked where they enter](forbidden-writes.md) as well.

**The first admin is in a file.** A node that waits for `vouch` has applied nothing, so it knows no key. A key in the
catalog could not authorize the one command that is needed when there is no majority.

**A table that may not be read is not "absent".** Marking it so in a binary cut needed no change to the client, and hides
which tables exist. But a program would be told that a table is missing when it is not. The request gets 403, and the
client, which merges cuts into one request, asks for those again one by one.

**Peers go by a name in the certificate,** not by host, since they may be reached through tunnels, and not by the
authority alone, which may be a whole company's.

## What TLS costs

Earlier research had put it at 40 to 50% of a server's throughput, for small HTTP replies.
[docs/security.md](../../docs/security.md#settings) says how to measure it. We use BoringSSL where its library loads. We did
not measure the JDK's TLS, which is the fallback.

Our first search for capacity told us little. It gave each node one core and each rate one second, to fit the time that we had.
Without security it found 35,355, 25,000 and 35,355 cuts a second. With it, one run found 29,730, one had got no higher
than 10,511 when it was cut off, and one, on a disturbed machine, passed no rate at all. Single tries at one rate ranged
from 6 to 36 ms. We suspect the compiler, which shares the one core and has more code to compile with TLS, but did not confirm it.

## What we got wrong

- "Never expires" was first the time 0, for JWTs too. A JWT that says `exp: 0` would have lasted for ever, had the library's
  own check not come first.
- We took names to be the only way into a path. A hand-off could also name its manifest as `../../elsewhere/t5-a.avro`, which
  readers and the collector would open. The catalog now refuses that.
- Torture's tap took any answer to an upgrade for a stream. A secured node that is recovering answers 503, since it does not
  know the key yet.

We broke the code in three ways to try the tests: a route with too weak a need, rights that are never worked out again, and
a peer's name left unchecked. Each failed the test that is meant for it.

## What an independent review broke

It got past no grant, but it did harm within the limits. We had limited each request and each connection, and not their product.
These figures are of one run each, on nodes with heaps of 1 GiB.

| Attack | Before | After |
|---|---|---|
| With a grant to monitor, send all but the end of a frame of 4 MiB on each stream | The node ran out of memory at the 158th | It outlasted 400, and as many unfinished HTTP bodies |
| With no credential, ask for a console file on four connections and never read | Resident memory went from 0.25 to 1.46 GB in two seconds | From 0.22 to 0.23 GB |

Large requests now share a budget. It counts the bytes that have arrived, since counting those announced would let a client take
it all for nothing. Ids from ahead of the clock, which could make every honest id look forgotten for a minute, now get 32 KiB in
each cohort. Rejecting them all would be simpler, but a minute's allowance had been promised.
