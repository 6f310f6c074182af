# An earlier client's refused load is not told to upgrade

Date: 2027-01-09. Area: workers. Status: fixed. Ids: leads/41.

**Found** as a lead of an independent test of upgrades.

**How it shows.** A client of 30b91500 or b23ec63d loads a table that this release has loaded. It is rightly refused, but with `found another text`.

**Cause.** That sentence is a constant of those releases, and quotes nothing of the note that they cannot parse.

**What was done.** This release's sentence names the upgrade, and the guide to upgrading quotes the old one.

**What was weighed, and not built.** Only a node's refusal could give those clients other words. Up to its failure a load has read the clock, the table and its notes, as every ingest does, so that refusal would stop their ingests too.
A node could hide the note and refuse the commit. The client would then first write up to a whole commit's files in vain, and its salvage would no longer put the loads in doubt.

**Test.** Formerly the script leads/41.

## How it ended

A node refuses every client below level 17, and tells it to upgrade. The test is `ClientLevelIT`.
