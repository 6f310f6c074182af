# Keying dropped a key's latest row

Date: 2027-01-10. Area: workers. Status: fixed.

**How it showed.** `table upsert --drop-duplicates` on a plain table, with no warning:

- Of a key's equal rows in two partitions, it kept the higher partition's, though the other was sent later.
- It dropped a row in the middle one of three lanes without timestamps, if the other two had a delete of its key.
- It dropped a row that a row store had taken after its key's tombstone.

**Cause.** Only keys with a delete went by their timestamps. Only the rising and the falling order of the lanes were tried, and a middle lane is last in neither. A row store's rows counted as older than all records.

**Fix.** `LaneTies` asks the log when tied rows were sent. Each lane is tried as the last. A row store's row counts as an `INSERT` does, so keying refuses unless the order tells.
Former logs are now read from the table's own record of them. The retention's list, which was asked before, forgets one after a week.

**Test.** `KeyingAgainIT`. No test waits that week.
