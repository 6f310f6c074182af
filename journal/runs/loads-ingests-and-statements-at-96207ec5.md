# Loads, ingests, statements and the SQL server at 96207ec5

Date: 2027-01-09. Area: testing. Status: past.

An independent test of dc120d23, 60ee8389, e0bba609, af069b03, 77db0d60, b5b03726 and 96207ec5, on catalogs of one node. No process was killed or paused.

## What held

- One load history and four failed ingests of b23ec63d. Three of those were resumed, one before and two after `cluster upgrade`, with exact counts.
- 22,000 loaded files, with a renamed directory and `--again`. Linked files. A directory's failed ingest, and two of its files alone.
- 51 statements with casts, stars and files. Those that failed were also run by b23ec63d. Three are newly refused, and three lose escapes.
- An UPDATE of 20 s beside six changes of schema.
- A secured SQL server on Kafka with SASL and PostgreSQL with SCRAM: queries, statements, `--at`, new passwords and a malformed settings file.
- Prepared INSERT, UPDATE and SELECT through ADBC, with security.

## Finds

- `inputs/60`: a renamed file from an archive is refused, or doubled under `--copies load`.
- `inputs/61`: so is the original of a copy that was skipped.
- `inputs/62`: b23ec63d overlooks a failed ingest's note of level 15, and doubles its rows.
- `inputs/63`: one equal row ends another job's live ingest.
- `statements/60`: JSON's escapes are lost if the plan over a file's stand-in does not bind.
- `statements/61`: an explicit cast inside `array_to_string` is refused.
- `statements/62`: a new runner needs a pin to read a store that has settings.

## Leads

- Seen once: a Kafka password from `${env:NAME}` works everywhere but in the SQL server, whose runners lack the variable.
- The mended last file of a failed directory, named alone, is advised `--skip 50000`, which counts the earlier files' rows too.
- A collector of b23ec63d may overlook notes of level 15 as its ingest does.
- Not tried: a purge beside a runner's copies, the pace of runners, frozen runners, AWS's keys, restores and salvages.
