# Where a restart's time goes

Date: 2027-01-08. Area: catalog. Status: open. The targets of 4 and 10 s are missed.

These runs had the Estate's tables and writers but only 10,000 cuts a second, on nodes of 4 cores of a shared Xeon, with JDK 17. No answer was wrong.

## The profile

One killed follower, which had a profiler attached, served after 12.9 s. It had loaded after 4.0, and then had some 700,000 commits to apply, of which 200,000 were its snapshot's age.
In its first ten seconds the compilers took 7.2 core seconds, the load 4.3, applying 3.9, and the collector 3.5.

## What changed

| Change | Its own gain |
|---|---|
| Only a thousand of the busy tables are checked beyond their checksums, as packed ones never were | A cold load took 2.98, 2.87 and 2.66 s, and now 2.28, 1.85 and 1.39, side by side |
| The log is opened without copying records, and large entries are not decoded to find the voters | It had taken 0.4 to 2 s beside the load. Not measured alone |
| Outcomes are indexed on demand; the port stays closed for up to 10 s of replay with 200,000 tables | Not measured alone |

With all of them, three restarts in one run served after **9.1, 8.6 and 11.3 s**. The last was a killed leader, right after another fault.

## The roofline

A JVM that does nothing else loads that snapshot in 1.4 to 2.3 s, applies its first 100,000 commits in 1.4 to 2.0 s, and then 130,000 to 160,000 a second. With 36,000 more arriving each second and a snapshot that is
4 s old, that is about 7 s. With a snapshot of no age it would be 5. So no replay reaches 4 s on these cores.

| Not built | Why not |
|---|---|
| Serving as a read replica meanwhile | It would meet the figure, but clients have two other nodes anyway. Most of the Estate's cuts are cold, so it would pull them from the leader, and take the cores that make it a useful voter again. |
| More frequent snapshots | They would gain a second, and already cost a busy node a fifth of a core. |

What users lose during a restart is the margin for a second fault. [Cuts no longer depend on that.](../decisions/a-new-leader-and-a-slow-follower.md)

## Under the whole Estate

One run of `estate-faults.json` at ea55b16f, on a quiet EPYC, was ended by our time limit before its report. So its gaps and failed cuts are unknown. Two killed voters served after 10.6 and 11.2 s.
By the logs, each emptied voter was cleared about 10 s after its fault, and a new leader came only after each of the four faults of a leader. Of 28 sampled seconds, the slowest saved 15,000 commits.

[A later run](faults-under-the-whole-estate.md) has the gaps.

## With a million tables

One run at ee801eb6 had the tables and writers of `estate-million.json`, but only 300 clients with 10,000 cuts a second. Its nodes had 4 cores of a quiet EPYC, heaps of 12 GiB and backups, on JDK 17.
A killed follower had loaded 4.8 s after its restart, and **served after 15.3 s.** Its port opened only then, at the end of `ReplayWait`'s 10 s, and the first read was answered.
In those 50 s no cut failed, and their p99 was 16 ms. The catalog saved 35,700 commits a second, the longest in 2.4 s, without an election or a lapsed claim.
