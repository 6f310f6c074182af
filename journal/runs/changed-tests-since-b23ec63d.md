# Are the changed tests as strict as at b23ec63d?

Date: 2027-01-09. Area: testing. Status: past.

An independent reading of each test, model, checker, planted bug and promise that lost or changed lines between b23ec63d and 46fbd5d8,
and of some earlier changes that nobody had checked. The verdicts are model-labelled, and describe 46fbd5d8. Nothing was run for them.

No fault test lost a seed or got a looser limit or timing.

| What changed | Verdict | Why |
|---|---|---|
| Promises 6.3 and 6.4 | **weaker**, on purpose | From level 15, another principal's different request under a used id applies. That is the fix of suspects/18. The first sentence of 6.4 still says otherwise. |
| `NoticeTest`, `NoticesIT` | **weaker** | Each reused key now comes by a remap. Below level 15, and with Debezium, a plain added column still reuses one, and no test asks for its notice. |
| `NotFoundIsNotEmptyIT` | **weaker** | Its new cases are stricter. But no test now has `verify` name lost bad records, or a collector go on beside them. |
| Torture: `Replay`, `TableState` | **weaker** | In a run that began below level 15, either key passes at every version, also long before or after the upgrade. |
| Planted bug `salvage-takes-other-restores-rows` | **weaker** | A contract test hunts it in place of the simulation, which had missed it. That gap is no longer reported. |
| Promises: 9.10's limit, loads | stricter | Each has fewer exceptions. |
| Torture: `SchemaRules`; the benchmark's `Layouts` and `Replay` | as strict | They expect exactly the key of the guide's new rule. |
| Torture: `EditCheck`, `EditsRun`, `EditsTortureLongIT`, `Evidence` | stricter | They add a check of 13.5. |
| Simulation: `Ending`, `Upsert`, `EditRows` | stricter | Races are added after the dice's steps. Each commit is judged, so the last replay hides no earlier loss. |
| Catalog's simulation: `Simulation`, `RowByRowTest` | stricter | Logs return under their names. The former weights stay. |
| `AccessTest` | stricter | The removed assertion is still made at level 14, and the new rule has three tests. |
| `DebeziumLongIT` | stricter | The same seed, kills and patience, with more columns, and in Avro too. The connector now sets the replica identity, as the guide says. |
| Differential test: `PythonChecker`, `TestedTable` | stricter | PyIceberg gets negations, and Polars widened decimals. A NaN constant could only fail in PyIceberg. Two set-ups still follow their owner. |
| `GeneratedStatementsIT` | stricter | `t.*` is compared with the model in place of a refusal. |
| `StatementsIT` | stricter | The same assertions under more changes of the schema. |
| `VouchersIT` | stricter | The rows must still be exact, and now come from the cache. |
| `RelocationIT` | as strict | It empties the receipt too, or nothing would be lost. |
| `FrontLoad` | as strict | The same comparison. Only the checker's own last wait can be twice as long. |
| `harness/planted-bugs/run`, `harness/upgrade/lib.sh`, `.ci` | as strict | A hunter, a release and three jobs are added. |
| `AdbcSession`, `ForgedParameter`, `OnKafkaConnect`, `SqlServerLongIT` | as strict | Extracted set-up and new options. |

## Earlier changes, and scripts

| What changed | Verdict | Why |
|---|---|---|
| `KeyHistoriesIT` (79acede8) | **weaker** | The model's new rule follows the guide. But 278 of the 4,096 replayed histories are now left out, and nothing says what their replay leaves. It can take a live row out of the table. |
| [The tests that the export replaced](tests-that-the-export-replaced.md) | **weaker**, with the design | All 22 successors exist, have the same case, and check exact rows. A second expectation was reversed: rows that were given up before the backup are now `missing`. Six tests no longer check that the operator is told of a store that was attached, relocated or detached. |
| faults/42, adapted | **weaker** | The verdict is the same. But the slow reply is released after 8 s, and no longer after the next publish, so a faulty publisher that is slow passes. `LiveRowsTest` covers the fix. |
| recovery/64, adapted | as strict | The same verdict, on rows that were moved in place of loaded ones. It still requires both rows in `missing`. |
| inputs/08, adapted | as strict | It allows the documented refusal. The table must still end with one row. |
| `harness/upgrade/restore-format-8`, for core/08 | stricter | The late change is still sent after the backup. The columns must equal the confirmed ones, on three voters. |

## From 46fbd5d8 to d0935aed

| What changed | Verdict | Why |
|---|---|---|
| `NoticeTest`, `NotFoundIsNotEmptyIT`, `KeyHistoriesIT` | mended | The lost assertions are back, and the histories that were left out are replayed against the model. |
| Torture: `Replay`, `KeysInAnUpgrade` | mended | Either key passes only if the clock's readings leave its level open. |
| Promise 6.4, the planted bug | as above | Each now says what it leaves out. |
| `RowSegmentsIT` | **weaker**, with the design | With the row store away, only a front's way of reading is checked. Queries now take only signed files, and ask the row store about corrections. |
| Promise 5.7's limit, `HorizonTest` | stricter | A departure stays until it is freed. |
| `ForgedCacheIT` | stricter | It had asserted a bug. |
| Torture: `Takeover` | stricter | It requires exactly the new refusal, and then makes the same checks. |
| `IcebergRestIT`, `RunnersLongIT`, `AttachedFieldsTest`, `FilesForStockEnginesTest` | stricter | More cases, still with exact results. |
| Simulation: `History`, `World`, `LaterRows`, `StoreGoesBack` | as strict | Seeds below a million play the same steps. |
| Catalog's simulation: `Editors` | as strict | It makes no negative start, and attaches no log that is attached. |
| `harness/python-readers` | as strict | The rigs allow null lists, so the same values are compared. |
| `HoldsTest`, `TrimPermitTest`, `InFlightLimiterTest`, `HeldCalls`, `PatchesIT`, `PurgeIT` | as strict | Changed signatures and new cases. |
| `.ci/timed.txt`, `weights.txt` | as strict | Only the sharing of cores changes. |
| The scripts of known issues | not read singly | 44 are gone. The journal calls 39 fixed, and four have narrower successors. queries/74 is still open, and has no script. |
