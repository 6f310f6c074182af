# Inherited tables, positions, and the tests that changed

Date: 2027-01-10. Area: testing. Status: past.

Somebody who wrote none of them read [inherited tables](../decisions/inherited-tables.md), [`--since`](../decisions/a-field-serves-one-column.md), the counters' checksum
and the refusal of clients below level 17, at d6f48cf5b. The trials used one node, a real Kafka with handwritten envelopes, and real builds of 9929a886 and b23ec63d. This check changed no code.

## Faults

| | What happens | Cause | Evidence | Smallest fix |
|---|---|---|---|---|
| 1 | keyed/40, keyed/49 and recovery/55 cannot tell, which fails CI | The first two name level 16. The third runs a client of level 14 against this release's node | Run, before and after the fix | Name level 18. Give recovery/55 the earlier release's own catalog, and upgrade that |
| 2 | 9929a886 adds a Debezium column again, and a replay leaves it null. After the upgrade the same replay shows the former value. The changelog's remap does not mend rows that have moved | `AddedColumns` is gone, the field has no position, and `InheritedTables` does not list it | Run | List it as open. Then have the upgrade name such columns: the field has no start, and `AbandonedKeys` has its key |
| 3 | A table is emptied, forgets its deletes, and is filled from a server whose `source.lsn` is lower. A column with a position is null in every new row. `verify` passes, there is no bad record, and `table show` has no position | `FieldStarts` compares with a place in the former server. A position that is too high, such as a time given for a table ordered by `source.lsn`, has that effect too | Run; the second sentence is read | List it as open, with the step `remap-column --since 0`. Then show positions, and refuse `--forget-deletes` until they are confirmed |
| 4 | A column is remapped to a misspelt field, and back, as the warning advises. It shows the former values | `MappingEditor.startOf` keeps a position only for the same path | Run | Refuse a remap without `--since` that would drop a position. Or keep it always |
| 5 | A restored backup's keys that look like formats are never listed. The same catalog's upgrade is refused for them | A restore starts at level 18, where `InheritedTables.ofFormats` takes them for known | Run, on a key of level 17 | List them at level 18 too, or keep the limit for restores |
| 6 | The client of level 11 is not refused, though the guide says that those of levels 11 to 16 are | It names no level | Read; the decision says so | Correct the guide. Or refuse a request with `Fedcat-Catalog` and no level |
| 7 | A log that is attached under another mapping has no positions, and only the journal says so | `Resumption` keeps a field only under an equal key | Read | A sentence in the manual |

A refused client of level 14 reports its commit's outcome as unknown, though its message has the step.

## What held

- A disk and a backup of 9929a886 open. After the raise, that release's client still reads the clock and the rows. Its backup is refused, as the guide expects.
- A restored table is inherited. A restore raises the last table id before the level, so the tables that it lost count as inherited too.
- A log that is detached, and attached under a new name with `--allow-overlap`, shows no former value.
- By reading: each new field and refusal of these mechanisms in the catalog is behind level 18. No earlier sample was changed.
- By reading: every use of a `Catalog`'s state passes the checksum. `DamagedMemoryTest` flips three of its nine numbers, and none of `CachedCatalog`'s.

Not run: the rolling upgrade and the mixed torture, a real connector, and Avro with a position.

## The tests that lost lines

All were read, up to 77b84b1f0. No seed, limit, timing or workload changed in a remaining job of the torture, the simulation, `harness/rows` or `harness/upgrade`.

### Weaker

| Test | Change | Verdict |
|---|---|---|
| CI's upgrades | Five rolls and six mixed tortures, with the seeds 1 to 6, became one of each, from level 17 with seed 1 | The promise shrank with them. But the stop-and-start upgrade that replaces them has only the stored samples, and none runs under faults. The seeds 2 to 6 could run from level 17 |
| Tidewater's `Scorecard` | The p99 of `loadTable` may be 100 ms, in place of 50. That also decides when a fault's recovery has ended | Looser, on purpose: it is the new target with S3's delays. It also applies without them, where the manual says 50. Processor time, at 5 s for 8, and freshness with delays, at 1 s for 2, are stricter. S3's delays are now the default |
| `Run` of Tidewater | A last snapshot that cannot be fetched is counted as a failure, and its check is left out | Looser: it ended the run, and now the exit code can be 0 |
| `DeferredKeysIT` | Its generated histories accept any doubt | The final rows are as strict. Nothing bounds needless stops |
| `PipeWatchTest`, for `TenantsPipeTest` | It calls `PipeWatch` itself | On purpose: a row store is no longer watched, since a directory that a tenant may write is refused |
| `DiscardedRowsIT` | `containsAll` for an exact list | It follows the weaker promise of `unsure`, but has no upper bound |
| `RepeatedInputsIT` | The row that must pass has a new key, 30000, in place of the repeated 78 | The case of a repeated key with new values is no longer checked |
| `GeneratedClientsLongIT` | ADBC binds nothing | It follows the refusal |
| `ArchitectureTest` | Five more classes may use an engine | Looser, on purpose |
| `AvroValuesTest` | A `timestamp-millis` may fill a `long` | On purpose. `CompatibleChangesTest` checks the value |

### As strict, or stricter

| Test | Why |
|---|---|
| Torture's `Excuses`, `KeysInAnUpgrade`, `Replay`, `TableState`, `ExcusesTest` | Only excuses for levels below 15 went |
| Torture's `Takeover` | `unchecked` fails it, as `missing` did |
| The simulation's `IngestFile` and `Salvage` | A finished ingest is now repeated, and must not double. The salvage gives the new option |
| `harness/rows` | `--ignore-deletes` and `verify`'s code 7 accept what exited with 0 before. The signal's race only passes over a process that has ended |
| `open-samples`, leads/55, leads/85, keyed/74 | More checks, or a new set-up for the same verdict |
| `JdbcClient`, `JdbcLines`, `SqlServerIT` | Exact values in place of refusals and casts. Arrow's bare driver left the differential test |
| `ClientLevelIT`, `OpenApiIT`, `ChangesIT`, `VerifyIT`, `DetachedSourcesIT`, `PurgeIT`, `SilentMistakesIT`, `LaterDefinitionsIT`, `AttachedTableIT`, `RestoredIngestIT` | The same rows, under the new codes, options and names |
| `DebeziumRecordsIT`, `UpsertCommandIT` | The same rows after the new step. Two tests of tied truncations became a stop in `DoubtsIT`. None covers fault 2 |
| `KeyingAgainIT`, `KeyHistoriesIT`, `UpgradedKeyedTableIT`, `ChangeStreamsLongIT` | The deleted cases kept deletes across `--off`, which is gone. Refusals are asserted in their place, and the 1,296 histories remain |
| `SharedLogHoldsIT` | Every log without a watermark needs a permit, so its sleeps went |
| `TopicSamplerTest`, the other tests of Kafka's formats, `WorkloadFileTest`, `QuestionTest`, the runner's tests | New proposals and signatures. `WorkloadTest` reads the workloads that are left out |

The deleted scripts of known issues were not each traced to a regression test.
