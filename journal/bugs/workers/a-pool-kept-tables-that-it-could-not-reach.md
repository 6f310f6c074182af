# A pool took and kept tables that it could not reach

Date: 2027-01-06. Area: workers. Status: fixed. Ids: E5.

Bug E5. Found by an independent test of the stores.

**How it showed.** A pool with a wrong role took a healthy table from a sound pool, and no row moved for 90 s. A pool with a lost mount kept its table
although another could have run it.

**Cause.** Pools divided tables by their number alone, and ignored their workers' failures.

**Fix.** A pool probes all of a table's stores before it takes the table from another (`Takeovers`). A pool whose worker has failed or waited for 20 s
says in its report that another may take the table, and goes on trying. It does not release the table, which would leave a sole pool's trouble
unreported and stop the workers that do work. A pool that has lost a table in this way leaves it alone for a minute, and twice as long each further time.

**Test.** `HungWorkerIT.aPoolWhosePublisherAlwaysFailsLosesTheTableToOneThatWorks`. The probe's refusal has no test in the project.

**Cost.** A takeover comes a second or more later. Where there are several pools, each reads the health of its tables every 5 s, and a table that is
broken for all of them may change pools now and then. Not measured.
