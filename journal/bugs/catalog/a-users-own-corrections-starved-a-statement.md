# A user's own corrections starved a statement

Date: 2027-01-09. Area: queries. Status: fixed. Ids: rows/41.

**Found** by an independent test of rows. A DELETE failed with `range_corrected` beside the same user's `fedcat correct`.

**Cause.** A correction passes an edit claim of its own holder, and all of a user's commands had one name.

**Fix.** An editor holds the claim as `NAME, editing`. Only a corrector that takes it for its own corrections uses its plain name.

**Test.** `StatementsIT.aCorrectionWaitsForAnEditorOfItsOwnName`.

**Cost.** Those corrections wait, as other users' do.
