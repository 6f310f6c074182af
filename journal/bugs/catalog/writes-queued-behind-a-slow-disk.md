# Writes queued behind a slow disk

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: D16.

Bug D16. Found by the check of the promises, with seed 77101.

**How it showed.** One voter was dead and another took 700 ms to sync. For 90 s no new commit was saved at its first attempt. Commits did go on, at about one a second.

**Cause.** Three things kept a standing queue in front of the slow disk.

- The Raft library syncs after every 256 KiB, so that disk stored 370 KB a second, and the load writes a megabyte.
- A node answers 503 after 1.6 s, and each retry of a write that was already under way went into the log again.
- A change of schema counts as 4 MiB, so it fills a log entry by itself, and the leader kept only two entries under way.

The leader had also [counted its heap wrongly](the-leader-counted-writes-that-it-never-took.md) at first. Mending only that and the third was not enough: the run failed again.

**Fix.** Up to 16 MiB, or a 128th of the heap, share a sync. A retry shares its earlier attempt's entry until that is applied. Its answer is as fresh as before, since the entry is applied after the retry arrived.
The leader allows one entry under way for each 25 ms that its majority takes to sync, from 2 up to 24, while they hold less than 4 MiB.

**Test.** `BatcherTest.heavyRequestsShareTheSyncOfASlowDisk` and `aRetrySharesAnEntryThatIsUnderWayButNotOneThatHasEnded`. `SyncsTest.severalLargeEntriesMayShareASync` checks only the setting.
With the same seed, service now resumed three times out of three, after 10 to 15 s.

**Cost.** A sync can take a 64th of the heap for a moment. On slow disks a cut can wait for up to 24 changes of schema to be applied, in place of two. Neither was measured.
