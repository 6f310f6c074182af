# A statement gave up behind a slow one

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/13.

**Found** by an independent test of statements. An INSERT failed after a minute, behind a DELETE that ran again under the edit claim.

**Cause.** It waited only for a worker's patience.

**Fix.** It reads a new cut and waits again, for as long as the claim is held. The server's time limit or an interrupt ends it. A dead holder's claim expires. A longer patience would also have lengthened the wait for an unknown outcome, and let the cut grow old.

**Test.** `StatementsIT.aStatementWaitsForAnEditorThatOutlastsItsPatience`.

**Cost.** A waiting statement scans again each minute.
