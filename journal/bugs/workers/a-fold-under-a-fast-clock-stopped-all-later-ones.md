# One fold under a fast clock stopped all later ones

Date: 2027-01-06. Area: workers. Status: fixed. Ids: E34.

Bug E34. Found by an independent test of clocks.

**How it showed.** After one fold with a clock that was an hour ahead, every folder failed with "Invalid update timestamp", and the manifests piled up.

**Cause.** A fold built on the last metadata file, and Iceberg refuses an update that is a minute older than the logs in that file.

**Fix.** A fold leaves those logs and times out of its base. The catalog keeps the history.

**Test.** `IcebergStoreTest.aFoldUnderAFastClockStopsNoLaterOne`.

**Cost.** A metadata file no longer names the one before it. Each fold parses its base once more; not measured.
