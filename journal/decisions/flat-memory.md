# Flat memory

Date: 2027-01-04. Area: catalog. Status: decided.

## The problem

On Tidewater a node grew from 440 MiB at minute 12 to 540 MiB at minute 30, long after its history had reached its full
length. We guessed at garbage that G1 had no reason to collect, and could not rule out a leak.

## What it was

Both, in a way. We counted the live objects of a node at 8,000 cuts/s and Tidewater's commits: 69 MB at minute 17, and 88 MB at
minute 27. All of the growth was byte arrays. A voter keeps its latest entries for read replicas, whether or not it has any,
and only a limit of 128 MiB ended that. At Tidewater's 2 MB a minute it would have taken an hour.

The rest was as guessed. History dies in the old generation. With the default first heap of 2 GiB on that machine, G1 would
first have looked there at about 900 MiB.

## What we did

Entries for replicas now go after two minutes. For the garbage:

| Option | Verdict |
|---|---|
| A small first heap | Not tried. A large catalog would pay with one marking after another while it grew |
| A fixed heap, touched at the start | Not tried. It is flat by construction, but every node would cost that much, and one size does not fit all |
| G1's periodic collection | It runs only when there has been no other collection, so never under load |
| **Ask for a concurrent collection when the old generation has grown by 16 MiB**, at most every 100 s and only below 256 MiB | Kept, as `OldGarbage` |

[docs/performance.md](../runs/speed-at-7ca8048.md#memory) has the result.
