# A meant repeat that starts in an outage is refused

Date: 2027-01-09. Area: workers. Status: open. Ids: inputs/56.

Left by [the fix for a stall](a-stall-refused-a-meant-repeat.md).

**How it shows.** An ingest succeeds, and the catalog stops. The same input is meant once more, and its ingest starts before the catalog is back. It fails with `progress_changed`, and writes nothing. Run it again.

**Cause.** The catalog's clock stands still in an outage, so the run's age reaches back to before the success.

**Why it is not mended.** The catalog sees the same calls at the same stamps from a run that began just before the success and was frozen or cut off. That one is a retry, and would double every row.
Only the wall clocks of two machines could order the two, and the catalog trusts none.
