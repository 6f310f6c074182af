# Overlapping runs of `changes` repeated rows

Date: 2027-01-09. Area: queries. Status: fixed. Ids: rows/10.

Found by an independent test of the workers and the cache.

**How it showed.** Two runs with one cursor printed 30,010 rows as 60,020, and the slower one moved the cursor back.

**Cause.** Nothing kept two runs apart.

**Fix.** A run locks a file beside the cursor before it reads that, and a second run says that it waits.

**Test.** `ChangesIT.runsWithOneCursorTakeTurns`.

**Cost.** An empty file beside each cursor.
