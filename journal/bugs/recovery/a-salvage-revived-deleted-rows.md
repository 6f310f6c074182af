# A salvage revived deleted rows

Date: 2027-01-08. Area: recovery. Status: fixed.

**How it showed.** A dead file was lost. `salvage --accept-loss` took it off the table's list after a warning, so its deleted rows came
back, and updated rows showed beside their old versions. Promise 11.6 had an exception for that.

**Cause.** Giving up a data file removes rows, and the salvage treated a dead file alike. Giving that up adds rows.

**Options.**

| Option | Why not |
|---|---|
| Kill every row that the file could have named | The catalog holds only a name and a count, and files absorb each other, so that is every row. It leaves an empty table, and the movers would drop the only copies as dead. |
| Record each file's ranges in the catalog, to kill fewer | Scattered updates span every lane, and each cut would pay for it. |
| Rebuild it from the files that it absorbed | They lack its own edit's deaths, and are collected after ten minutes. |
| **Refuse** | Chosen. |

**Fix.** A salvage never takes a dead file off the list. If nothing else is lost it refuses. Otherwise it gives the rest up, so that an
export can read what is left, and then fails. `backup export` of such a table writes every stored row that no surviving dead file
names to `other`, none to `missing`, and names the lost file. A discard still refuses, since the table cannot be read.

**A wrong first draft** refused before anything else. A store that had lost data files too could then be neither salvaged nor exported.
The second forgot broken lanes of a row store in the same way, which the simulation found. It also showed the likeliest way to lose a dead file:
restoring an older backup, whose file a later one has absorbed. That later file cannot stand in, since nothing proves that it has all of the lost one.

**Tests.** Two in `EditorIT`.
