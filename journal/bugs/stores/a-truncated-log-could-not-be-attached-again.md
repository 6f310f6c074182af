# A truncated log could not be attached again

Date: 2027-01-09. Area: stores. Status: fixed. Ids: rows/44.

**Found by** a second independent test of rows.

**How it showed.** `table attach --new-from` always failed, and said that a dead file must be restored.

**Cause.** Cutting a run of dead positions short left a bitmap in a form that its library's validation refuses, so the file failed its read-back.

**Fix.** Each bitmap is put into its smallest form before it is written.

**Test.** `DeadSetTest.aRunThatIsCutShortCanBeStored`.

**Cost.** None.
