# The collector erased rows after the catalog went back

Date: 2027-01-06. Area: workers. Status: fixed. Ids: A22.

Bug A22. Found by an independent review.

**How it showed.** A sole voter's machine went back to an older disk and rebooted. The collector took the files of the forgotten hand-offs for orphans, and
deleted the only copy of saved rows.

**Cause.** Nothing in a store said what the catalog had once known. Tokens cannot say it, since the catalog gives out the same ones again.

**Fix.** Before it frees rows or records, the collector leaves the empty file `confirmed/tTOKEN-ROWS` in each file store. The survey, the movers and `salvage` refuse a cut
that shows fewer rows, and advise a backup and a restore, which keeps the files. Only movers raise the count, so the evidence never fades. A file store that such a catalog
detaches as empty is not vacated. Notes from before a restore do not count.

**Test.** `BrokenStoresIT.aCatalogThatShowsFewerRowsThanWereConfirmedNeitherCollectsNorMoves` and `aFileStoreThatOnlySeemedEmptyWhenItWasDetachedIsNotVacated`, and two cases of `FileStoreContract`.

**Cost.** Collectors must be able to write to a file store, and free no rows while they cannot. Each hand-off lists the notes and reads the snapshot's count; not measured.
Row stores and drops [came later](../recovery/a-catalog-that-went-back-erased-a-lanes-last-write.md).
