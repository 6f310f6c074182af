# A forgotten table's keep mark stopped a shared log for ever

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N60.

Bug N60. Suspected by an independent test of restores, and then shown by a test.

**How it showed.** A collector said to run `backup discard` for a table that the catalog no longer knew. That found nothing, and the log was never trimmed.

**Cause.** The command found a dropped table's logs only through the catalog, which forgets them.

**Fix.** For a name of which the catalog knows nothing, it looks in the logs of all the other tables. A discard for a dropped table also ends its hold.

**Test.** `LocalLogChangesIT.theKeepMarkOfATableThatTheCatalogHasForgottenCanBeDiscarded`.

**Cost.** That case takes a cut of every table, and opens every log.
