# A relocation left a saved write behind

Date: 2027-01-06. Area: workers. Status: fixed. Ids: A21.

Bug A21. Found by an independent review.

**How it showed.** `table relocate` was pointed at a copy of a row store. An ingest was saved while the command checked the copy. The command
succeeded, and the row was only at the old location.

**Cause.** The change named the schema, but not the bounds that had been checked.

**Fix.** `relocate_source` names those bounds, and is refused if the source has others. The command then takes the claims of the source's workers by force, and checks again.
It compares bounds and not the table's version, because an ingest's notes raise that without a claim.

**Test.** `RelocationIT`, and `LogSourceTest.aRelocationIsRefusedIfTheSourceHasChangedSinceItsCheck`.

**Cost.** A busy source's workers stand still for the length of one check. `--no-check` names no bounds.
