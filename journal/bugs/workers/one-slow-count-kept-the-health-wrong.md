# One slow count kept the health wrong

Date: 2027-01-09. Area: workers. Status: fixed. Ids: newcomer/06.

Found by rerunning the script of [an earlier fix](the-health-counted-deleted-rows.md) on a busy machine.

**How it showed.** Once, the health said 95 rows for 25 s, for a table of 90.

**Cause.** After a count of dead rows, the inspector rested fifty times as long as that took. A process's first count loads classes, and can take over half a second.
It had seen the 10 deleted rows, and the 5 updated ones came during the rest. This was read from the code and the numbers.

**Fix.** `CountBudget` keeps the share of a fiftieth, but saves up to 20 s of counting.

**Test.** `CountBudgetTest`.

**Cost.** A table whose counts keep taking over a fiftieth of the time still lags, once those 20 s are spent.
