# Trying to revive, lose or double a row

Date: 2027-01-09. Area: testing. Status: done.

A tester who wrote none of fedcat kept a dictionary of right answers, and compared whole tables with it. **Nothing new was found.**
The runs were short: at most 100 s each, on four cores, with three nodes, local stores, a retention of 20 s and under 1,500 rows in a table.

## Between two cuts of a busy front

Each round makes the front busy with 36 requests, takes up to four random steps, and reads with PyIceberg in format 2 or 3. The steps are ingests, loads, statements,
corrections, folds, purges, changes of policy, and hand-offs on all three routes, whatever the policy says.

| Commit | The log's policy | Rounds | Wrong |
|---|---|---|---|
| 52fa84f1, before the fix of the doubled row | to rows | 60 | 14 |
| 52fa84f1 | none, or to files | 368 | 0 |
| a52c9bd0, the fix | to rows, changing, or none | 374 | 0 |
| f0f7121c | the same | 263 | 0 |

On f0f7121c, the steps of 91 rounds took over a second. A table stops being busy after two, so some of those extended no snapshot.
The first script **missed** the known bug: it loaded tables too seldom to make them busy.

## Under kills and freezes

Writers ran statements, corrections, `purge`, `changes`, upserts and replays at once, while rows moved every second, and pools, the front, the SQL server and nodes failed.
Readers used `fedcat sql`, the SQL server and PyIceberg, at fresh and at older versions.

| Commit | Faults | Tables compared | Corrections of deleted rows, all missed as they should be | Wrong |
|---|---|---|---|---|
| a52c9bd0 | 17 | 233 | 89 | 0 |
| f0f7121c | 28 | 187 | 55 | 0 |

Only the last run deleted by a keyed table's records, eight times. The planted correction of a dead row was not tried against this script.

The first of these runs reported 402 rows of the keyed table that `changes` printed again. The one that was traced had been replayed: a record of equal order replaces its row, which then counts as new.
The check now allows one repeat for each replay, and found no other. Nobody else has reviewed that change.

## Also tried

- **Nested timestamps,** on 52fa84f1. 5,000 rows held the years 1, 1582 and 9999, and skipped and repeated hours. `UPDATE` kept them and `fedcat sql` printed them exactly, in the zones of New York and Apia, and through the server.
- **The SQL client,** on f0f7121c. Three threads inserted through one client, across outages of 25 s and 1 s. No call failed once the server listened, and no insert was lost or doubled.
