# A tenant used the pool's credential for a lake

Date: 2027-01-09. Area: security. Status: fixed. Ids: core/07.

Found by an independent test of the catalog, its upgrades and its guards.

**How it showed.** A tenant named another team's table as the one to follow. The pool asked for it with its own token, and the tenant's health showed that table's current metadata path.

**Cause.** The list of locations was asked only about the REST catalog's URL, and failures quoted the catalog's answer.

**Fix.** An entry can name a warehouse and tables, as in `URL#prod/{namespace}.*`, and the pool then asks for no other. A refusal advises such an entry.
An entry with only the URL still works. Under it, a table that is missing, forbidden or outside the list gives one and the same error, and the answer goes only to the pool's log.

**Test.** `RestCatalogTest.aTenantLearnsNothingOfATableThatIsNotTheirs` and `anEntryMayNameTheWarehouseAndTheTables`.

**Cost.** Under an entry with only the URL, the health does not say why the REST catalog refused.
