# Changes of schema queued behind a slow disk

Bug D16. Found by the check of the promises, with seed 77101.

**How it showed.** One voter was dead and another took 700 ms to sync. For 90 s no new commit was saved within the three seconds that the check allows it. Commits did go on, at about one a second.

**Cause.** A change of schema counts as 4 MiB, so it fills a log entry by itself, and the leader kept only two entries under way. That allowed about two such changes for each round of syncs.
The load sent more, so every write waited behind a standing queue. The leader had also [counted its heap wrongly](the-leader-counted-writes-that-it-never-took.md) at first.

**Fix.** The leader allows one entry under way for each 25 ms that its majority takes to sync, from 2 up to 24, while they hold less than 4 MiB. So entries share a slow sync. Nothing changes on disks that sync within 75 ms.

**Test.** `BatcherTest.heavyRequestsShareTheSyncOfASlowDisk`.

**Cost.** On slow disks a cut can wait for up to 24 changes of schema to be applied, in place of two. This was not measured.
