# Replacing every column refused a hand-off

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: E29.

Bug E29. Found by an independent review of schema changes.

**How it showed.** A table's only column was dropped after another had been added. A hand-off that was in flight was refused, against promise 2.5.

**Cause.** The catalog told a source from an earlier one of its name by a field that was as old as the work. None was left.

**Fix.** The catalog records the schema under which each source was attached, and compares with that.

**Test.** `SchemaChangeTest.aHandOffOutlivesEveryColumnThatItCopied`. `filesWrittenForADetachedStoreCannotEnterItsNamesake` guards the other side.

**Cost.** Snapshots and backups gain a number for each source. In a backup of an earlier release it is taken from the source's oldest field.
