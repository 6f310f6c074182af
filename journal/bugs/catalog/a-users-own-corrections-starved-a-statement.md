# A user's own corrections starved a statement

Date: 2027-01-09. Area: catalog. Status: open. Ids: rows/41.

Found by an independent test of the catalog and its workers, at 30b91500.

**How it shows.** A `fedcat correct` job and a `fedcat sql` DELETE of another row run as one user; the corrections never wait, and the DELETE fails with range_corrected after over
a minute.

**Cause.** `EditRules.requireTurn` lets a correction pass the edit claim if the holders' names are equal, and `CatalogCommand.user` gives every command of a user one name. This was
read from the code.

**Fix.** None was tried. Give each run a holder's name of its own, as pools have, or let a correction name the edit token that it holds.

**Test.** `harness/known-issues/rows/41-a-users-own-corrections-starve-a-statement.py`.
