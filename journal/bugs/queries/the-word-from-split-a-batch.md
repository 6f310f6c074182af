# The word "from" split a batch

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/09.

Found by an independent test of statements.

**How it showed.** A batch of `INSERT ... VALUES (?, 'copied from the ledger')` failed at its fourth row, and three stayed.

**Cause.** Whether the rows read a table was decided by searching the text for `FROM`.

**Fix.** The syntax tree decides. Only a batch that reads its own table commits each row, since each must see those before it.

**Test.** `GeneratedStatementsIT.aBatchOfValuesIsOneCommitUnlessItReadsItsTable`.

**Cost.** None.
