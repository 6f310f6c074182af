# A restored copy shut out an idle catalog

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/35, K42.

**Found by** the project's own list of known issues.

**How it showed.** A backup was restored beside its catalog, which lived but wrote nothing. The copy passed its check, and the living catalog's next load was fenced.

**Cause.** The check looked only at the stores, where an idle catalog leaves the same traces as a dead one.

**Fix.** From format level 15 on, a backup names its voters' URLs. The check asks each for its tag, with no credential, and fails if one runs an earlier catalog of the same id.
A heartbeat in the stores was weighed. It would miss a catalog that has no workers.

**Test.** `RestoredCatalogIT.aCopyFailsItsCheckWhileTheCatalogThatWasBackedUpRunsThoughItIsIdle`. Torture's takeover expects that refusal, and then accepts the table.

**Cost.** The formats of a backup and of a restore grow. The check waits up to 5 s for each former voter that is silent. One that is cut off looks like one that is dead.
