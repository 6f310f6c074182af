# What a pause is made of

Date: 2027-01-05. Area: catalog. Status: past.

All figures are measured, on a machine of 32 cores that ran nothing else. They are single runs, with windows of 6 to 12 s.

## The problem

[Short pauses](../decisions/short-pauses.md) had left two cliffs. A large catalog under too many commits lost half of its rate, and abusive tables still
raised the p99 of quiet ones to one pause. We had taken a pause to be copying, because G1's log calls it that. But the same log
also gives each pause's processor time, and more of it was the kernel's than ours. The survivors go to regions that nobody has touched
yet, so each huge page is found and zeroed while the node stands still.

`-XX:+AlwaysPreTouch` proved it: on a shared machine a pause went from 11.5 to 5.6 ms, and the time in pauses from 4% to 1.4%.

## Options

| | Verdict |
|---|---|
| Touch the whole heap at the start | A node would begin with 2 GiB resident on this machine, where the target is 1 GiB |
| Allocate a huge array now and then, so that its regions are touched and freed | Not built. It needs a collection to free them, and counts as use meanwhile |
| **Ask the kernel for the pages just above the old generation** (`OldPages`) | Kept then, and [removed later](earning-their-place.md). It costs 16 MiB and a thirty-second of the old generation. It relies on G1 filling the lowest regions first, but only for speed |

The other cliff was the fixed floor of 48 MiB under the young generation. A floor in proportion to the heap would not follow the load. But G1 has
one that does: it keeps room for what the program allocates between two pauses, and that interval defaults to a millisecond more than the
goal for a pause. We set it to 300 ms.

| | Before | Pages | **Pages, and 300 ms** |
|---|---|---|---|
| `quiet-beside-abusers`: cut p99, ms | 18.4 | 5.7 | 5.4 |
| its pauses, ms; and their share of the time | 13.4; 6.7% | 6.4; 1.1% | 5.2; 1.3% |
| `churn`: cut p99, ms | 14.1 | 5.3 | 4.3 |
| its largest node, MiB | 609 | 685 | 857 |
| Hand-offs a second, two runs | 25,071 / 55,012 | | 55,661 / 61,393 |

The first column is much worse than the same code's 6.1 and 4.6 ms on another day. The host was busy, and we take a first touch to be
dearer then. So most of the gain may be that the host matters less.

The large catalog was `fleet-peak.json` with 2,000 clients and 30,000 cuts a second, on three nodes of 4 cores.

| | Before | Before, with 10 ms and a fixed 192 MiB | **Pages, and 300 ms** |
|---|---|---|---|
| Commits a second, of 50,000 | 22,255 | 44,510 | 46,454 |
| Cut p99, ms | 107 | 22 | 33 |
| Time in pauses | 18.3% | 6.9% | 4.9% |
| Largest node, MiB | 3,908 | 2,866 | 2,787 |

One setting now does about as well as the two that an operator had to choose between.

## What is left

A node that stands still for over 1% of the time has a p99 of one pause. Beside the abusers it is 1.3%, and what remains is real
copying: their commits are state, which every node must keep for ten minutes. Only tables in separate processes, or history
outside the heap, would spare the quiet ones.

## It was not all

On another machine, which had just run hours of tests, `corrections` had a p99 of 21.4 ms, where the older code had had 4.0 elsewhere. Unique fields made no
difference (20.5). `-XX:+AlwaysPreTouch` made it **1.4**. So first touches still stall a node there, though we did not find which. The young generation's
pages, which `OldPages` leaves alone, are a suspect, and so is a lock that its own call holds. A run of the older code, `7756620`, on that machine
was cut short; its last line of progress showed 20.9 ms, so we doubt that the stall is new.

The next thing to try is a small first heap that is touched in full.

## Wrong guesses

- That entries were too large, or too few under way, for the highest rate of hand-offs. Entries of 96 requests gave 53,826 / 52,206 a second, and
  four under way gave 55,815 / 59,113. We changed neither.
- That nothing is [held back](../decisions/holding-back.md#which-followers-are-busy) at 500 cuts a second.
