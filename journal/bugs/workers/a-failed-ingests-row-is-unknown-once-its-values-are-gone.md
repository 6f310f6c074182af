# A failed ingest's row is unknown once its values are gone

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/55.

Left by [the comparison of keys](a-corrected-row-of-a-failed-ingest-was-doubled.md).

**How it shows.** An ingest without `--id` fails. One of its rows is updated, and the old version is purged or compacted away. Another input with that row, and none of the unchanged ones, writes it again.
So it is after a correction in place, if the failed ingest's keys repeat.

**Cause.** Nothing stores the old values, and an updated row does not name the one that it replaced.

**Attempts.** Comparing keys was built, and reaches neither case. Such an input is then exactly like a new one, to all that the catalog and the stores hold.
Only a hash of each row could tell, which would have to outlive the purge that is meant to erase it. Refusing every input once a row is missing would stop unrelated jobs. With `--id`, a changed input is refused.

**Fix.** That refusal after all, since a stopped job is better than a doubled row, and `--id` or `--forget` ends it. `WrittenRows` notices that it found fewer rows than the note has as done, or fewer dead ones than the table has killed there. After a correction an equal key is enough, also where keys repeat.

**Test.** `RepeatedInputsIT.noUnnamedInputIsTakenOnceARowOfAFailedIngestHasLostItsValues`.
