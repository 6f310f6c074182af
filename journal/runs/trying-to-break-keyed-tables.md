# Trying to break keyed tables

Date: 2027-01-10. Area: changing rows. Status: past.

Somebody who wrote none of them tried [the doubts](../decisions/a-doubt-stops-its-lane.md), [keying](../decisions/keying-needs-a-whole-log.md), `--connector` and [a field that is added again](../decisions/a-field-serves-one-column.md).
The commands ran on one node and a real Kafka, with handwritten records. The older release was 9929a886.

| Trial | Result |
|---|---|
| Keying with a key in several lanes, or in a former row store | [Three ways to drop the latest row](../bugs/workers/keying-dropped-a-keys-latest-row.md). Fixed |
| Keying after a log that left no rows | It was refused, but by the code only for a week. Now always |
| Remapping a filled table's order from `source.ts_ms` to `source.lsn` | [It was allowed](../bugs/workers/a-remapped-order-outdated-every-later-change.md). Fixed |
| `--connector` with `errors.tolerance=all`, a failure mode that skips, `initial_only`, `when_needed` or a transform | It said that every change is sent. Now the first four are refused, and a transform is named |
| The older release's table in the order of time, under new workers at level 17 | Its lanes stop, and the new `add-column` waits for level 18. No row is wrong. The changelog now puts that step first |
| That step with the older release, then `SET id = id + 1` and a replay of everything | Right |
| That step at level 18, on a table that had dropped a column | Right, after a refusal that names `--field` |
| That column added again with `--since`, and a replay of everything | No former value showed |
| A delete in doubt in one of two lanes, then `--set-aside` | The other lane went on. The delete was listed, and the rows were right |
| A `DELETE` while plain, and a trimmed tombstone | Keying was refused, and `--rows-as-they-are` kept exactly the rows shown |
| The keyed tables' tests on a busy machine | [A purge ended early](../bugs/workers/a-purge-ended-before-forgotten-deletes-were-erased.md). Fixed |
| `DebeziumLongIT` and `DebeziumInAvroLongIT` | Passed |

The warning that a segment's head exists is harmless, as read from the code. A head is named by the ends that its round would reach, so a round that is tried again meets its own. The records are then published without segments.

## Left as it is

- `bad-records --set-aside` accepts every doubt of the backlog, also those that no message has shown. Each is listed.
- Once the log lacks their timestamps, keying keeps the highest lane's of a key's tied rows. The guide says so.
- Not tried: a restore while a doubt waits.

## The tests that were changed

| Test | Verdict |
|---|---|
| Two tests of a truncation among rows of its own order | `DoubtsIT` demands a stop in their place, and then the rows. As strict. It lacks their replay of the truncation |
| Those that gained `acceptDoubts()` | Stricter: the stop, and then the same rows. `DeferredKeysIT` accepts any doubt, so it would not notice needless ones |
| Those of deletes that were noted while a table was plain | The notes are gone. The refusal is tested in their place, and `KeyHistoriesIT` now keys after two, three and four records |
