# A query waits for minutes while PostgreSQL is down

Date: 2027-01-09. Area: queries. Status: open.

**Found by** [an independent check of the promises](../../runs/the-promise-check-at-195dfff9.md), twice.

**How it shows.** With its row store's PostgreSQL down, `fedcat sql` had not ended after 400 s, and again after 270 s. The guide says a minute or two.

**Cause.** Its readers queue on `KnownCorrections.between`. They probably wait once for each cached file, since `SignedFiles.tryTo` swallows a failure. That is not confirmed.

**Fix.** None was tried, and it has no test yet. It was not compared with an earlier release.
