# A refusal showed another table's location

Date: 2027-01-06. Area: security. Status: fixed. Ids: C14.

Bug C14. Found by an independent test of suspected bugs.

**How it showed.** A commit on two tables was refused because of one. A reader of only the other saw the first one's name and location in its table's activity.

**Cause.** The message was shown to the readers of each of the commit's tables.

**Fix.** Only those who may read all of them see it; the others see the author and the code. The refusal of a token for another table no longer names that table.

**Test.** `TenantsIT.aRefusalsReasonIsOnlyForTheReadersOfAllItsTables`.

**Cost.** None but those messages.
