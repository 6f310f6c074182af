# Any writer could report a table healthy

Date: 2027-01-06. Area: security. Status: fixed. Ids: C15.

Bug C15. Found by an independent test of suspected bugs.

**How it showed.** A producer's key hid a lost log from the operator, by reports in the pool's name.

**Cause.** A node compared only the pool's name, which any reader can see.

**Fix.** The sender must be the principal of the pool claim. Only an admin, or a principal with `write` on `*`, may take over another principal's pool claim, since that led to the same end. A writer can still be the pool of a table that has none, and the claim then names it.

**Test.** `TenantsIT.onlyThePoolsPrincipalReportsATablesHealth`.

**Cost.** None measured. Pools take that claim by force too, which this fix [broke at first](../workers/pools-with-their-own-keys-took-nothing-over.md).
