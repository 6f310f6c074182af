# A failed upload lost bad records

Date: 2027-01-09. Area: workers. Status: open. Ids: faults/45.

Found by an independent test of the catalog and its workers, at 30b91500.

**How it shows.** A keyed table that sets bad records aside meets over 4 MiB of them, and one upload fails slowly: 415 of 600 are published dead with no bytes kept, and the
publisher exits with 0.

**Cause.** `SettingAside.gather` gives its buffer up before the write, and keeps the origins; `FilledBatches` defers the write's exception, and `Decoding.decode` drops it once its
5 s or its memory are spent. This was read from the code.

**Fix.** None was tried. Let a `SettingAside` remember a failed write, and fail its `save`. Look for other readers that stop early, and so drop a deferred failure.

**Test.** `harness/known-issues/faults/45-a-failed-upload-loses-bad-records.py`.
