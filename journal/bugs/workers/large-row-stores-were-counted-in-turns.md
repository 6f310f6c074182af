# The collector went on while a large row store lacked a row

Date: 2027-01-09. Area: workers. Status: fixed. Ids: K3.

**Found by** the project's own list of known issues.

**How it showed.** Another program removed a row from a long lane, and the next round passed.

**Cause.** To save time, each round counted four million positions, and those whose records were about to go.

**Fix.** Each round counts every row again, and the code for turns is gone.

**Test.** `SqlStoreContract.theSurveyCountsEveryRow` covers the count. `CarefulCollectorIT.aRowThatIsMissingFromALongLaneStopsTheNextRound` covers the round.

**Cost.** A round's time grows with the row store. That was not measured again.
