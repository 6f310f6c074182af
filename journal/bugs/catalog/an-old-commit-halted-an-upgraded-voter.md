# An old commit halted an upgraded voter

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: core/01.

Found by an independent test of the catalog, its upgrades and its guards.

**How it showed.** 3e28f9b0 saved a log mapping such as `json_text(note)` as a plain key. The first voter that was upgraded refused that commit when it replayed the log, and halted.

**Cause.** The state machine guessed the level that a request needs from its texts: a mapping, a remap, or a snapshot whose path holds `&ids=`.

**Fix.** `Request.level` counts only what an earlier release could not have logged. `levelToEnter` adds the texts, and is demanded where a request enters a node and the leader's queue.
Below level 12 such a text also gives a pool no right to replace a source. The exception in `MappingEditor.requireUsable` was suspected too, but a fresh field passed the old check anyway.

**Test.** `ReleasedRulesTest.randomDefinitionsGiveTheSameAnswersAndSnapshots`. Its digests are what the classes of 3e28f9b0, 16e4f065 and 30b91500 gave for generated changes of sources and mappings.

**Cost.** None.

**What is left.** [Readers take such a key for a format](an-old-plain-key-read-as-a-format.md).
