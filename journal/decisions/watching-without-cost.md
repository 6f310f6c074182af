# Watching a cluster without slowing it

Date: 2027-01-04. Area: catalog. Status: decided.

## The problem

An operator wants to see a lane that is not moving, the commits that were refused, and a lost majority. The catalog held
none of these. The obvious ways to get them cost every commit something, or give each of 100,000 tables its own series.

## Hand-off lag

The options below were reasoned about, and only the last was built.

| Option | Against it |
|---|---|
| A time for each lane, in the replicated state | It is exact, and survives restarts. But every hand-off writes one more vector, and snapshots grow, for something that no rule reads. |
| Work it out from history | History ends at the horizon, after ten minutes. That is just when a stuck lane begins to matter. |
| Let movers report it | The mover that matters is the one that is dead. |
| A thread on each node compares the lanes' `start` with what it saw last | A restarted node counts from zero. The alert takes the highest of all nodes, so it takes a restart of all to hide a lag. |

The thread rests 200 times as long as its last look took, between one second and one minute. Only the ten worst logs and
the ten worst row stores get a series.

Measured on one node with 100,000 tables of 8 lanes, 100 of them holding rows, on a machine busy with other work: the
thread took 650 ms of processor in 120 s, or 0.5% of a core. `/metrics` had 73 series.

**A wrong guess.** The first version picked the worst sources at each scrape, since scrapes are rare. That walked all the
tables four times, and a scrape took 50 to 70 ms, or 148 ms the first time. A load test that scrapes every second found
4 to 7% of a node there. The sampling thread now does it, once for each look. The figures above are from before that change.

## Refusals

Every node applies every commit, so each can keep the last 256 refusals in memory, with no message and no entry in the
snapshot. A saved commit pays a type check. The price is that one noisy table pushes out the refusals of the others.

## A lost majority

"No leader known" is the wrong signal: a leader that is cut off believes in itself for a while, and cuts can be served
without one. A probe would add rounds. But the catalog clock moves only by entries that a majority has saved, and the leader
adds some every second. So a clock that stands on one node is a node cut off, and on all of them a lost majority.

## The console

It is a few JavaScript modules with no build step, so that a JDK is still all that the project needs to build. One function
makes all elements, from text nodes. The page's policy makes the browser refuse any other way from a string to markup.

The first picture drew the lanes to a linear scale. In the demo's screenshot, one hot lane flattened the other 255 to a
line. The scale is now the square root.
