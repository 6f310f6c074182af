# A lost copy of a dead file is not written again

Date: 2027-01-09. Area: recovery. Status: open. Ids: leads/40.

**Found** as a lead of an independent test of the core.

**How it shows.** One of [a dead file's two copies](one-lost-dead-file-lost-the-table.md) is deleted. Every answer stays right, but no worker writes it again, and `fedcat verify` does not say so.

**Cause.** `IcebergDeadFiles.lost` counts a file only once both copies are gone.

**What was weighed, and not built.** A collector could copy the file back. But its name has the token of its first writer, and a restore's check takes a new file under an old token for a sign that the old catalog still writes.

**Test.** `harness/known-issues/leads/40-a-lost-twin-is-not-written-again.py`.
