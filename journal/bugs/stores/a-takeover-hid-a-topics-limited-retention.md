# A takeover hid a topic's limited retention

Date: 2027-01-10. Area: stores. Status: fixed.

**How it showed.** An idle table whose topic had got a `retention.ms` was `failing`. After its pool was killed, the next one called it `healthy` until a row came.

**Cause.** Only a mover reports that, and one without rows sleeps from the start. The watcher told only of settings that changed while it watched.
A mover that was woken within 10 s of its last check also slept again without one.

**Fix.** The watcher tells once of a limit that the location does not accept. A mover that puts its check off sleeps only until then.

**Test.** `WatcherLongIT.aLimitedRetentionFromBeforeTheWatchIsToldToo`, and `WorkBySizeIT.aMoverThatPutsOffItsCheckOfTheLogSleepsOnlyUntilThen`.
