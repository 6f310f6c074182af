# A mover's clock decided whether a restore was safe

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: A27.

Bug A27. Found by an independent test of clocks.

**How it showed.** With a mover's clock five minutes behind, `backup check` passed beside the living original. With one five
minutes ahead, it refused a sound restore for good.

**Cause.** The check compared the time of the restore with a time that the mover had put into a manifest's name.

**Fix.** It goes by the store's clock: the modification times of files, SQLite's too, and the time that PostgreSQL's server gives
each staging. The refusal names `backup accept` as the way on. A wrong verdict no longer loses anything, since a takeover erases
nothing.

**Test.** `StoreCheckTest.theStoresClockSaysWhenTheOldCatalogWrote` and
`RowStoreContract.aRestoredCatalogSeesWhenTheOldOneLastWroteAndTheHighestToken`.

**Cost.** A store that is copied into place after the restore looks as if it were in use, and must be accepted. Manifests' names
no longer hold a time. Each staging takes one more statement; not measured.
