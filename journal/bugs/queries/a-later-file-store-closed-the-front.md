# A file store that was attached later closed its table to the front

Date: 2027-01-06. Area: queries. Status: fixed. Ids: N110.

Bug N110, which the fix of E26 caused. Found by an independent test of the fixes to the clients and the front.

**How it showed.** A column had been added beside attached history. The first rows that moved into a later file store made the front refuse the table.

**Cause.** Such a column gets a high field id in the table's own file stores, and a new store gave it the usual one.

**Fix.** A new file store takes the ids that the table's others use.

**Test.** A case in the catalog's tests, and the tester's script.

**Cost.** None.
