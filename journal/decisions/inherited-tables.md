# An inherited table's past is unknown

Date: 2027-01-10. Area: catalog. Status: in use.

**Problem.** Six open bugs and four limits had one cause: an earlier release had not recorded something, and this one guessed it. Each guess had a script that showed it wrong:
recovery/57 and 59, keyed/40, outside/33 and leads/45. Each earlier fix had added evidence, such as the times of files or counts of lost rows, and left a narrower case.

| Option | Why or why not |
|---|---|
| More evidence for each case | The last cases leave the same bytes whichever happened |
| Refuse old catalogs | Stored data must open |
| Record the level at which each table began | Nobody recorded it for the existing ones, and old clients wrote to new catalogs |
| Record one table id at level 18, and stop wherever an older table's past matters | Chosen. It is one number in the clock, and no cut grows |

**Choice.** `Clock.isInherited`. [The guide](../../docs/upgrading.md#inherited-tables) lists what stops. A node refuses clients that name a level below 17, so no such past is made anew.
A client that names none, such as curl, is still refused only what it would misread. Level 11's own client is among those.

Deleted: `FileTimes`, which told a copied log by its files' times; `UntoldRows`, which read a whole log to tell a completed row from a statement's; and the counts of lost rows and the comparison by values in the export.

**What it costs.** A table that level 17 created is inherited too, though that release recorded most of this. Its operator names a field or compares an export that would have been right.

**Where the first plan was wrong.**

- The catalog first refused every unnamed column after an inherited table's drop. `FormatLevelIT` showed that this stops the programs of the release before at the switch.
  So for a while only `schema add-column` asked for that refusal, which left keyed/40 open for the API. Now every alter gets it, unless the key is a known former one and is avoided anyway.
  Giving each such column a longer key would stop no program, but its producers' values would be lost unseen. The load of `FormatLevelIT` takes the step, and torture excuses the refusal beside an earlier release.
- A remap cannot confirm that a key is meant as a format, since the catalog does not know at which level a field was set. So `cluster upgrade` takes `--formats-are-meant`.
- A pointer without checksums does not show that any are needed, since pages may have their own. So `cluster upgrade` reads the files.
- A local log's permit goes by its watermark and not by the table, because tables of several catalogs share it.
- A lost table without a name is found by its data files. One that only ever wrote to a row store is not, and an empty export still only names `--lost-id`.
