# A review of tests and limits since e5eb667c

Date: 2027-01-09. Area: checks. Status: past.

An independent review of 94af3336, which follows [the one of e60d6454](a-review-of-tests-and-limits-since-59b5f621.md). It is by reading, but for `planted-bugs/run --check` and one trial of DuckDB.

## Changed tests

No existing fault test's limits, timing, workload or seed changed.

| Test | As strict as before? |
|---|---|
| `ArchitectureTest` | Looser by one named class, `WrittenRows`, as ARCHITECTURE.md allows. |
| `AttachedTableIT.aRowOfTheAttachedTableDoesNotEnterAgain` | Gone with the fix that was undone. Its bug is open as `outside/70`. |
| `OtherWritersLongIT` | Yes. One case takes no sums, like the earlier release that it stands for. |
| `AttachedFieldsTest.aMapThatRepeatsAKey…` | Yes. The wider map still invalidates a DuckDB with default settings, which we ran. |
| `RepeatedInputsIT` | Yes. It expects a refusal where a skip could lose rows, and asserts the note's `doubt` again. |
| `KeyHistoriesIT` | Stricter: all 1,296 histories. |
| `SharedLogHoldsIT` and the other Java tests | Yes. They keep their assertions. |
| The planted bugs | The same faults, and they apply. |
| `harness/rows` | Yes. Without `--wide`, three voters get the same faults from a seed. The new `--wide` was [eased after a failed run](the-promise-check-at-e5eb667c.md#the-runs), and changes schemas a third as often, so its passes do not show that `suspects/62` is fixed. |

Each of the twelve scripts that have gone or were renamed since 59b5f621 has a fix with a test that exists, or is listed as `keyed/80` or `outside/33`. The README names exactly the scripts that there are.

## New limits

| Claim | Verdict |
|---|---|
| [A replay fills a column once the log is trimmed](../bugs/workers/a-replay-filled-a-column-that-was-added-again.md#without-that-mark) | **Not proved** for this release. Each round could note its highest `source.ts_ms`, and the added column could keep that value. |
| [A purge within a transaction](../bugs/workers/a-passing-row-replaced-a-deferred-keys-own.md#after-a-purge) | **Not proved.** 13.4 binds only a purge that succeeds, so it could be `stuck` on a held row. |
| [A copy of a log from before level 15](../bugs/recovery/holds-that-were-put-back-forgot-a-table.md) | **Not proved.** To withdraw each such permit once would cover it, at a cost in availability. |
| [A renamed file without a time of creation](../decisions/knowing-an-input-again.md#which-file-it-is) | An inode's generation is still not weighed. It only causes a refusal. |
| A table that 30b91500 made plain | Proved. |

## Admitted in the journal, and in neither list

- [A change that first reaches the log after its column was added again](../bugs/workers/debeziums-old-values-showed-in-a-column-added-again.md) shows the old value.
- [A discard by e5eb667c beside a detached log](../bugs/recovery/a-discard-while-a-log-is-detached-is-forgotten.md) still lets the next export double rows.
- [A tombstone that an earlier release noted](../bugs/workers/keying-applied-an-older-tombstone-once-it-was-trimmed.md) can take a newer row, and [a truncation](../bugs/workers/a-truncation-left-a-completed-row-of-its-order.md) can leave one. Both leave a bad record.
- [What the front builds from manifests](../bugs/queries/a-forged-manifest-or-footer-could-fill-the-heap.md) is in no budget.
- [A dead file's copy that is damaged at full length](../bugs/recovery/a-lost-twin-is-not-written-again.md) is not written again.
- [A keyed table](../bugs/workers/schema-changes-starve-a-keyed-publisher.md) publishes nothing while its schema changes within every round.
- `outside/98`, `keyed/42`, `keyed/80` and `suspects/63` reach further than the README says.
