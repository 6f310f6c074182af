# Shared processes opened any store that a tenant named

Date: 2027-01-06. Area: security. Status: fixed. Ids: C2.

Bug C2. Found by an independent review of security.

**How it showed.** A principal with `alter` on its own namespace defined a table on another tenant's log. A pool copied the rows into its
files, or trimmed the topic. A front, and a SQL server without `--locations`, showed it the rows.

**Cause.** These processes open stores with their own rights. Only the SQL server had a list of locations, and on loopback it was optional.

**Fix.** `AllowedLocations` is checked in `Stores`, through which every store is opened, and in `OwnLocations`. The SQL server and the front
answer `forbidden` at the cut. The list goes by text alone, and has `{table}`, scopes and a rule for `trim=true`. The three services do not
start for a secured catalog without one. `up --secured` writes one, and the chart requires `stores.locations`.

**Test.** `AllowedLocationsTest`, `ConfinedLogTest.anotherTenantsLogIsNotOpened`, `IcebergRestIT.aTableOutsideTheListIsForbidden` and
`SqlServerIT.itStaysOffTheNetworkWithoutSecurity`.

**Cost.** A secured set-up needs a list, and the chart's `sqlServer.locations` has become `stores.locations`. A source outside the list
stops moving until its entry is added. The time of the check was not measured.
