# A pool of many tables noticed changes late

Date: 2027-01-09. Area: workers. Status: fixed. Ids: K34, nodes/61.

Found by reading the pool after [a run with a million tables](../../runs/chores-at-a-million-tables.md).

**How it showed.** Among 10,002 tables whose listing took 6 s, a table that another pool had lost was still without one after 45 s. Claiming 300 free tables took three listings.

**Cause.** Beyond 10,000 tables a pool rests ten times as long as its listing took, and saw nothing meanwhile. It then listed all tables again for each 128 that it claimed, or each thousandth.

**Fix.** While it rests, its `Sentry` asks each second for the claims of one table of each pool. If that pool has lost it, the rest ends. The pool goes on claiming from one listing for as long as it would rest.

**Test.** `ManyTablesTest`.

**Cost.** Up to 32 small requests a second from a resting pool.

## New tables

**How it showed.** Among 200,000 tables, a new one had no pool for 30 s. A changed definition waited as long.

**Fix.** A listing takes `defined_after`, and then has only the tables whose schema ids are above that version. A resting pool asks for those each second. The new table now waits for 1 s.
A node of an earlier release ignores the parameter, and the pool then rests as before.

**Test.** `ManyTablesTest.itTakesANewTableDuringItsRestWithoutAnotherListing`.

**Cost.** For each resting pool, a voter looks at every table's version once a second.

A takeover still waits for one listing, which is 20 s for a million tables. A dropped table's workers idle until the rest ends.
