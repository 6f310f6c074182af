# A change that outdates backups leaves a notice in the store

Date: 2027-01-08. Area: recovery. Status: in use.

Two changes make a backup misleading although all of its data exists. After a log was relocated, the restored table passed its check at the old place and showed 2 of its
6 rows (half of N246). After a column was dropped and its key used again, the restored column showed the values that producers sent for its successor (B48).
The backup cannot know of either, and the catalog that did is gone. Only the stores outlive it.

So the sender of such a change first writes a notice there, with the catalog's version, and the check fails a table whose schema id is not above it. The catalog
refuses the change otherwise. `NoticesIT` has both bugs.

| Option | Why not |
|---|---|
| Infer the change from what the stores hold | Different histories leave the same leftovers. Each fix exposed another case. |
| Make the change wait for a backup | It stalls editors, and protects only the newest backup. |
| Follow the notice | A tenant can write the store, and would choose where the operator's workers go. |
| A notice with every alter | Every editor would need the stores, and every backup from before an ordinary add would fail. |
| Put the schema's id into the notice, which the sender has at hand | A restored catalog has old schema ids, below those in the backups of the history that it gave up. |

## What changed from the first design

- **A notice does not empty the set of retired keys.** One notice does fail every older backup. But the operator who accepts the table mends only the column that it
  names, and a second key that was used again would have had none. Emptying had a second hole: the notice goes beside the logs that the table has, and a backup may know a log
  that was detached at the time and attached again later.
- **Too many retired keys refuse nothing.** The design refused a drop beyond 65,536 keys, which would have given `detach` a notice too. Beyond 4,096 the table now takes every key for
  a retired one, until a notice. After that, each attach of a log needs one, for the hole above.
- **A unique field's key is not remembered, but is told by its form,** so a remap to one still needs a notice.
- **A log's options, and an attached table's location, need none.** No row can go elsewhere, and the runbook changes options by relocating.
- **A refused change takes its notice back.** One whose outcome is unknown leaves it, and the table's backups fail until its schema next changes.
- **A notice's name begins with `places-`.** Workers of the release before parse any note with an unknown prefix as a hold, and would have stopped.

## The cost

`table relocate` after `mv` now needs `--no-notice`. Going on by itself when the old place is empty was rejected, since an unmounted volume looks the same, and comes back.
