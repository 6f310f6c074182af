# A front that was paused served files that had been collected

Date: 2027-01-06. Area: queries. Status: fixed. Ids: E38.

Bug E38. Found by an independent test of the clocks.

**How it showed.** A front was paused between two files of a rendering, for longer than the collector's grace. A new caller then got a snapshot that listed the deleted files.

**Cause.** `TableCache.complete` did not ask how long its work had taken, and shared the result for a second from its end.

**Fix.** A rendering that outlasts the lease publishes its files, lists them, and writes again those that are gone. Covers are no longer shared, and no request gets an export that began before it.

**Test.** `CacheIT.filesThatWereCollectedDuringAPauseInTheirRenderingAreWrittenAgain` and `ExportQueueTest.noRequestGetsAnExportThatBeganBeforeIt`.

**Cost.** A request that could have joined the running export now waits for the next. The figures in the guide are from before. Not measured.
