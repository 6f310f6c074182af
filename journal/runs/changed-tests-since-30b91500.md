# Are the changed tests as strict as at 30b91500?

Date: 2027-01-09. Area: testing. Status: past.

An independent reading of each test, fixture, checker, model and planted bug that lost or changed lines between 30b91500 and 9d2dacd5.
The scripts of known issues and their libraries are left out. The verdicts are model-labelled, and describe 9d2dacd5.

Four tests were weaker, and two settings of CI were looser. No fault test lost a seed or got a looser limit or timing.

| What changed | Verdict | Why |
|---|---|---|
| Simulation: `LaterRows`, `BackUpAndRestore` (a491d4d8) | **weaker** | A restore that changes the log forgives the owed rows of every log, not only of the one that it leaves. No document states the exemption. |
| Simulation: `ChangeStream.perhapsForgotten` (cc470ae1) | **weaker** | After a salvage of graves an id is excused for ever, also after a newer delete or a restore. |
| Catalog's simulation: `Editors`, `Truth`, `Writers` | **weaker** | The new refusal is rightly expected. But each log has a fresh location, so a name that has published never returns. |
| `IcebergRestIT`, field ids | **weaker** | It now checks rows. Large tables are still refused, but the case of an absent column has lost its test. |
| `.ci/lint` | looser | It ignores E203, and does not check the types of the scripts of known issues. |
| `harness/known-issues/run` | looser | A script may take 900 s instead of 600 s. Its verdicts are the same. |
| Simulation: the rest of `ChangeStream`, `State`, `Corrections` | stricter | It follows 13.3, 13.8 and the guide, and no longer lets a replay revive a row. 13.8 gained an exception, which the model does not allow. |
| Simulation: `Upsert`, `Observer`, `SimulationLongIT` | stricter | It adds bad records, reads through the cache and four seeds. The keyed seeds therefore play other histories. |
| Torture: `RefusalCheck`, `Excuses`, `Story` | stricter | Both excuses existed, and both are narrower and tested. |
| Three planted bugs, and their `run` | stricter | The same errors in moved code. A failing seed must now pass without the bug. The patches apply; they were not hunted again. |
| `harness/rows`, `harness/upgrade` | as strict | Options and a release are added. The default faults and draws are the same. |
| `.ci/run`, `links`, `runner` | as strict | No job is gone, and two are new. |
| `WarmClient` | as strict | It loads classes first, and changes no timeout. |
| `RestoredIngestIT` | as strict | The guide promises the refusal after a restore. The final counts are the same. |
| `RestoredLogsIT`, `ResumableIngestIT`, `FenceTest` | as strict | Their old set-up is refused now, which `LogSourceTest` checks. The assertions are the same. |
| `LogSourceTest`, `KafkaLongIT` | as strict | They had asserted a bug, and now assert the exact right values. |
| `KeyedTableIT` | stricter | A deleted row stays deleted, as 13.8 says. The fixture moved with the same settings. |
| `EditorIT`, `BadRecordsIT`, `KeyedTableIT`, lost files | as strict | They delete the twin too, or nothing would be lost. |
| `RowSurveyTest` (deleted), `SqlStoreContract` | stricter | Each round counts every row, which `CarefulCollectorIT` checks. |
| `NoticesIT` | stricter | The same assertions, and a new case for `--copy`. |
| `ChangeStreamsLongIT` | as strict | The same kills, seed, keys and patience. |
| `PlacementIT`, `SlowLookupsIT`, `TrinoLongIT` | stricter | One more thread, a real corrector for the same 13 s, and an exact count. |
| `LeaderFailureDetectorTest` | as strict | Still three looks. |
| `ProtobufRecordsTest`, `RecordDecoderTest` | as strict | An undefined type must still not be null, and now not a bad record either. |
| `InputFormatTest`, `RoundTripTest` | as strict | The same values with `KEEP`, and the default's refusal is checked. |
| `AttachedTableTest` | as strict | The NaN cases turn copies off, so they reach the same code. |
| `harness/python-readers` | as strict | A renamed field's value is checked in place of a refusal. The rigs allow `-0.0`, and `test_evolved` has a client that does not. |
| `ArchitectureTest` | wider on purpose | Followers may use an engine. |
| `AccessTest`, `CacheIT`, `CachedFilesTest`, `ChangesIT`, `DamagedLogTest`, `Exported`, `IcebergTables`, `OtherWritersLongIT`, `ParquetInputTest`, `ReleasedRulesTest`, `RelocationIT`, `ReplyLimitTest`, `VouchersIT` | as strict | Extracted set-up, changed signatures and new cases. |

Narrower forms of the first two were tried at 8cbb6c92. The seeds 1 to 13, 52, 84, 91, -1 to -12, -56 to -60 and -89 passed, and 14 to 30 were not run.
None of these keyed seeds had a salvage, so the narrower excuse for graves was not reached.
