# A reading of the changes since 8d28b862

Date: 2027-01-10. Area: testing. Status: open.

A model that wrote none of them read the changes from 8d28b862 to 9de37461. **Nothing was built or run**, so each sequence below still needs a test. Line numbers are those of 9de37461.

## The product

### 1. A trim that was withheld can delete the only copy of a lost file's rows

Confidence: high. It needs a lost data file, which the survey exists to guard against.

1. A table has over 500 files, and a topic with `trim=true`. Trimming is withheld, for want of a permit or by a keep mark.
2. Records move into the file F, and their copies are checked. `KafkaLog.collect` deletes nothing and returns as usual.
3. `Collector` counts the log as collected (lines 298-299), and what is withheld does not set `hasLeftWork`. So lines 164-168 call `SurveyScope.settle`. Once the horizon has passed a later fold, F is old.
4. F is lost after the hourly listing.
5. Before the next listing, an operator runs `table trim --yes` or `backup discard --yes`. Neither changes what `SurveyScope.beginRound` compares.
6. The next round passes over F (`DataFileCensus`, lines 62-74), and the copies are noted as checked. It trims F's records.

At 8d28b862 that round's survey failed, and the topic kept the records. `docs/promises.md` says that the collector "checks again whatever its freeing relies on".
`LargeTableIT.aFileStaysInScopeUntilItsLogHasBeenFreed` covers a log that fails, and not one that is withheld.

**Mend.** Do not settle while a log has something withheld or a store has something kept, or list all files in the round in which that ends.

### 2. A deleted row stays visible in a table whose log's name has served two logs

Confidence: medium. Only a table that reused a log's name below format level 14 can be in this state. `ReturningLog` and the changelog both know such tables.

1. The files hold the positions 0 to 999 of a first topic, under the name `log`. A second topic has that name now, and starts and ends at 100.
2. A `DELETE` kills the row with the origin (`log`, 0, 500). No other row has that origin.
3. `SettledDeaths.none` (lines 52-59) takes every position from the log's start on for unmoved. So `StoredMasks.noteKilled` (lines 133-134) records that no file has the origin, without a search, and the edit stores that. `atHand` (line 208) concludes the same by itself.
4. `CutMasks.of` gives the file an empty mask. SQL shows the deleted row, and a count from manifests includes it. Readers that go through `TableScan.batches` drop it.

A process that already has the file's origins masks the row (`DeadRows`, line 183), so answers differ between processes. At 8d28b862 every mask came from the file's own origins.
[Each death is settled once](../decisions/settled-deaths.md) names the rule that no two rows share an origin. This sequence keeps that rule.

**Mend.** Leave a log out of `unmoved` if an earlier source of its name has taken positions beyond its start, or for every table that is older than level 14.

### 3. A huge row can leave up to a second after a revocation

Confidence: high. The harm is small.

`Attempt` checks the caller's permission (line 286), and then `LargeMessages.pass` waits for room (line 33), which may take ten seconds. It sends without another check (line 38).
Meanwhile only the check of each second runs (`CallCuts`, line 30). So a message of 4 MiB or more can leave about a second after the revocation, and the promise is 0.1 s.

**Mend.** Ask for the permission after the room is taken.

### Read without a find

| Part | Why it seems to hold |
|---|---|
| Publishing from the watcher | A look is used only if its ends, marks and identity are the cut's, and each grown lane's fetch begins with the marked batch. Anything else asks the log |
| `Early` and `ConfirmedRows` | Only reads go ahead, the answers are judged in the old order, and the fence is still read after the confirmations |
| `BulkCheck` and `RowGroupDigests` | A moved file has no digest, so its bytes are read and hashed. A second equal group is decoded, and puts its block in doubt |
| `Orphans` | Files that are found through manifests pass the same tests of tokens and retained names |
| The shared boards | Notes reach the log's own board before they leave the shared one. The races that were traced only bring an old hold back |
| Runners' labels | Each cut is taken under its caller's credential, and grants older than 0.1 s are read again before a call enters |
| A count from manifests | It subtracts the masks, and is not used under a filter or an owner's deletes. It shares find 2 |
| An index up to a minute old | Its files are vouched for and chosen against the cut as any others are, and one that is gone is read around |

Not read: the front's planner and exports, the pool's scheduler, `MovedRests`, the resolver's use of a watcher's records, and the Python driver.

## Changed tests

### Weaker than before

| Change | What is no longer checked | What would restore it |
|---|---|---|
| `known-issues/outside/69` is deleted | Its table has no move policy, so its rare key would still go unnamed. The new test moves the record first. The inspector's sample has also fallen from 10,000 records to 200 | Put the script back as an open issue, or look at every record of a log that has no mover |
| `known-issues/suspects/32` is deleted | That a connected client of a starved node waits at most 3 s under 500 handshakes a second. `CrowdIT` checks only that some newcomer is refused | The same load and limit in `StarvedNodesLongIT` |
| `upgrade/open-samples` adds `other` in place of `note`, and `known-issues/keyed/40` is deleted | That a column which a real earlier release dropped, added again without `--field`, shows no former value. `FormerFieldsTest` does so only in memory, at level 17 | Add `note` without a field to each old sample. Require a refusal, or a new key and nulls. Do it through the API too |
| Tidewater's `HistoryWriter` stores where its dead rows are | The first search for deaths that nobody placed, as in every upgraded table. The workload changed after no front had answered within two minutes | An option for unplaced deaths, run by `HistoryLongIT` and on the long history |
| Torture's `Excuses` cover `BAD_MAPPING` | In a mixed run it excuses any such refusal of a plain added column after a drop or a remap, without asking when the table was created. `ExcusesTest` has no case for it | Require a table from before the level was raised, and that refusal's message. Test both ways |
| Acceptance's `Traffic` retries an alter that is refused as "older than format level 18" | It does so in every test, so a new table that is wrongly taken for inherited passes | Retry only if the cluster began below level 18 |
| `WorkerPoolIT` sets `fedcat.segments=always`, and ignores `IllegalStateException` | That a pool with the usual settings caches a table. The exception is not explained | Enough rows to be cached without the property, and no ignored exception |
| `WorkerPoolTest` is deleted | That a pool goes on planning after one table's cut is `TOO_LARGE`. Its successor tests only `Cuts.of`, with a dropped table | A pool whose node refuses one table's cut, and which must serve the others |
| The differential test, the company's benchmark, `NewFieldsLongIT` and `RecordedProducer` set `schema.registry.renamed.fields=none` | These no longer run with the default setting | Have the stand-in registries serve their subjects' versions |
| The simulation's `Collect` takes every table for large | Later rounds of one collector with a whole listing, as every table of up to 500 files has | Let the dice choose the scope |
| Untimed jobs run on a JDK whose optimising compiler starts 20 times later | No limit is eased, but fault tests that are not in `.ci/timed.txt` have another timing, and less optimised code to show a race | Keep the stock JDK for the fault tests |

### As strict, or stricter

- The tests that replace the known issues 66, 68 and 92. That for 92 no longer starts the real earlier release.
- `RunnersLongIT`, `BalancerTest`, `ManyTablesTest`, `InheritedTablesIT`, `DoneAndHealthyLongIT`, `SurveyIT`, `CopyCheckIT`, `InputFormatTest`, `RegistryContractTest`, `CompatibleChangesTest`, `StockEnginesLongIT`, `ArchitectureTest` and `trials/tenants.py`.
- The simulation's `MaskCheck`, `BusyFront` and `StockEngine`, the benchmark's `Checker`, and the company's checks and scorecard. That gives no verdict on a passing p99 of under 100 samples.
- Torture's rule for `SetProgress`, which is new and excuses only `PROGRESS_CHANGED`. `.ci/lint` skips only SQLAlchemy's stubs.

Tidewater's headline now gives the lag behind the horizon where it gave the oldest event's age, so earlier figures do not compare. The sample of level 18 was made anew, and was not opened for this reading.

## Since then

The three finds in the product are mended. [The first](../bugs/stores/a-withheld-trim-did-not-check-old-files.md) has a test that failed before.
For the second, only a log that the table was created with counts as a bound; `SettledDeathsTest` checks that rule, but no test has a real table whose log's name served twice. The third has no test.
The weaker tests are not restored.
