# Two stagings shared a revision

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: B28.

Bug B28. Found by an independent review of the row store.

**How it showed.** A writer of somebody's own staged a row, abandoned it, and staged and committed another. The store then went back to a copy from between the two.
The abandoned row showed as saved, and `verify` passed.

**Cause.** A revision's number is its claim's token. The store admitted a second attempt under one token, and a staging after a commit, whose number is the next token's.

**Fix.** The store refuses both. It draws a random attempt for each call, so that only that call's own transaction can be repeated. A salvage is treated alike.

**Test.** `RowStoreContract.aClaimStagesALaneOnlyOnce`. The contract's other cases and `FrozenWriterIT` now take a new token for each staging.

**Cost.** A writer of one's own needs a new claim for each staging of a lane, as fedcat's always took. `Revision` ignores the count of attempts.
