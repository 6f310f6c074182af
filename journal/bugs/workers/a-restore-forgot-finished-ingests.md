# A restore forgot finished ingests

Date: 2027-01-10. Area: workers. Status: fixed.

**Found by** reading the code of [finished ingests](../../decisions/finished-ingests.md).

**How it showed.** `ingest --id late` succeeded after a backup. After the restore its repeat succeeded too, and the log then showed both copies.

**Cause.** Only the catalog knew the name. The copy on the store's board was removed at the success, though a log's later records are published again, and an export brings a row store's back.

**Fix.** The board keeps a list of finished names, and a repeat is refused. `RestoredIngestIT` has the test.
