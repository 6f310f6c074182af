# The schema storm could not know a field's salt

Date: 2027-01-07. Area: catalog. Status: fixed. Ids: N168.

Bug N168. Found by a run of `fedcat torture --scenario schema-storm`, which no test makes.

**How it showed.** From the first column with a unique field on, every cut and scan was reported as wrong: two million violations.

**Cause.** The test was wrong. Since [unique fields got a salt](a-unique-fields-key-could-be-guessed.md), a node draws one for a request that has none. The storm sent none, so its judge expected the salt 0, and looked for values under that name.

**Fix.** The storm sends a salt, as torture's other editor of schemas does. No check, limit or load changed.

**Test.** The same run, with the same seed.

**Cost.** None.
