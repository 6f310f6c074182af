# A file's own alias loses JSON's escapes

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/60.

Found by an independent test of loads, ingests and statements at 96207ec5.

**How it shows.** `INSERT ... SELECT id, ports.tags FROM 'ports.csv' UNION ALL SELECT 2, ['x']` succeeds, and stores `anb` and `Zu00fcrich` for the file's JSON text.

**Cause.** `NamedFiles.withStandIns` calls the stand-in by the whole path, so the plan does not bind, and `JsonEscapes.keptIn` takes any error of `json_serialize_plan` for a plan without casts.

**Fix.** A file that the query names by its stem gets a stand-in of that name, in a schema of its own. If the plan does not bind, they get a file's virtual columns too. A query that binds while its stand-ins do not is refused, and told to use aliases.

**Test.** `GeneratedStatementsIT.jsonTextKeepsItsEscapesWhereDuckDbCastsItUnasked` and `aQueryWhoseCastsCannotBeSeenIsRefused`.

**Cost.** That refusal.
