# A publication of all tables stopped the row store

Date: 2027-01-06. Area: stores. Status: fixed. Ids: E31.

Bug E31. Found by an independent test of plain use by an operator.

**How it showed.** After `CREATE PUBLICATION … FOR ALL TABLES`, every write failed with `cannot update table "lane"`.

**Cause.** That table has one row and no primary key, so it had no replica identity.

**Fix.** A write that finds it without one gives it `REPLICA IDENTITY FULL`. That mends the lanes of earlier releases too. All other tables that are updated have a primary key.

**Test.** `PostgresLongIT.aPublicationOfAllTablesStopsNoWriteEvenToALaneOfAnEarlierRelease`.

**Cost.** The first write to an older lane waits for the lane's readers once. Not measured.
