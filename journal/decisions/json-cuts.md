# What a cut in JSON costs

Date: 2027-01-05. Area: catalog. Status: decided.

> **Question.** Can a node serve a cut in JSON, on every route, for at most 1.5 times the CPU of a binary cut?
> **Choice.** A table's JSON is encoded and compressed once for each version and node, and requests for cuts bypass the router. Clients send `If-None-Match` and accept gzip.
> **Deciding number.** A cut in JSON costs 1.1 to 1.25 times a binary cut over HTTP, and 1.3 to 1.52 times one on a call stream. `/v1/cut` cost 2.2 to 2.6 times the former.
> **Status.** Built and measured. The code is `JsonCuts`, `TableJson` and `CutShortcut`.

## The problem

Clients in other languages use JSON. `GET /v1/cut` encoded every reply anew. A cache, ETags and gzip had been added, but nobody had measured them, and the
Python client used neither of the last two.

## Measurements

One voter and the load ran on two VMs of 4 cores. Tidewater's writers changed its table about 37 times a second. 400 clients asked for 10,000 cuts a second,
5% of them cold. The figures are microseconds of the node's CPU for each cut, less what it spent without readers. Each is from a window of 5 to 8 s.
The replies' status was checked, but not their content. The new code is that of `aebbe7c`, measured just before it was rebased.

| Form | Bytes | `4b3ba48`, four runs | `e414660` | New, two runs |
|---|---|---|---|---|
| Binary, on a call stream | | 38, 49 and two void | 45 | 50, 44 |
| Binary, over HTTP | 480 | 54 to 66 | 62 | 56, 54 |
| `/v1/cut` | 24,000 | 143 to 149 | 70 | 68, 62 |
| with gzip | 9,000 | not offered | 78 | 64, 63 |
| with gzip and ETag | 6,000 | not offered | 76 | 70, 63 |
| `/v1/tables/T/cut` | 24,000 | 66 to 72 | 77 | 65, 64 |
| with gzip | 8,000 | not offered | 80 | 68, 61 |
| with gzip and ETag | 6,000 | not offered | 81 | 64, 67 |

A third run of the new code is void. In it, as in two runs of the old, the 400 Java clients of the call stream fell to about half their rate, and we did not find why.
The target is met against binary over HTTP. Against the call stream the worst figure is 1.52 times, which misses it by less than the noise.

To repeat it, with an unsecured node at URL and the jars of a release in `lib`:

```sh
bin/fedcat bench harness/cut-cost/writers.json --catalog URL --duration 400 &
bin/fedcat table list --catalog URL
java -cp 'lib/*' harness/cut-cost/CutCost.java URL TABLE 8
```

## The steps

| Step | JSON against the call stream |
|---|---|
| A cache on each event loop (`e414660`) | 1.55 to 1.81 times. Compression made a cut dearer, since each loop compressed each version. |
| The loops share one encoding of each version, and one request compresses it while the others are sent plain | 1.38 to 1.64 |
| Requests for cuts bypass the router | 1.28 to 1.52 |

The rest is HTTP itself, and the kernel copying 50 times as many bytes.

## What it does not cover

- A cut through a named pin has no binary form. It is rebuilt and encoded for each request, with no ETag or compression.
- A cut of over 512 KiB of tables is encoded for each request, off the event loops, and is not compressed. It has an ETag.
- The Python client opens a connection for each request, which costs the node more than the cut does.

## Wrong guesses

We expected ETags and gzip to save CPU. On a table that changes this often they save only bytes: three quarters of them.
