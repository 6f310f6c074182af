# The tests that the export replaced

Date: 2027-01-09. Area: testing. Status: past.

Until b0b4d68a a salvage brought later rows back, and writers waited for it. Since then an operator exports and ingests them. That commit removed 26 test names.
The successors below are model-labelled, by their names and their places in its diff. Where the old test expected a salvage to add rows or a writer to wait, the new one expects an export.

An independent reading of the assertions confirmed the pairs. Two expectations were reversed: a column that was collected from the backup's rows must be dropped again, and rows that were given up before the backup are exported as `missing`.
The successors of the six tests whose names begin with `theOperatorIsLed` no longer check that the operator is told of the store. Four tests went with their mechanisms: the note of places, and a salvage's guess at a column's age.

| Before | Since |
|---|---|
| `aColumnThatWasCollectedFromTheBackupsRowsStopsNoSalvageAndKeepsItsOtherValues` | `aColumnThatWasCollectedFromTheBackupsRowsMustBeDroppedAgain` |
| `aCorrectedRowInTheSecondFileStoreWinsOverTheLogsRecord` | `aCorrectionThatIsOnlyInTheSecondFileStoreIsExported` |
| `aDetachedStoreKeepsItsNoteUntilItsTableIsGone` | none |
| `aLogThatWasNeverPublishedGetsNoNote` | none |
| `aSalvageRoundsNoValueOfAFloatThatWasWidenedAfterTheBackup` | `anExportRoundsNoValueOfAFloatThatWasWidenedAfterTheBackup` |
| `aSalvageStopsAtAColumnWhoseAgeNoFieldTells` | none |
| `aSalvageStopsAtMovedRowsThatItsLogDoesNotReach` | `movedRowsThatTheLogDoesNotReachComeBackOnce` |
| `aSalvageStopsAtMovedRowsWhosePositionsTheLogHasGivenToOthers` | `movedRowsWhosePositionsTheLogHasGivenToOthersComeBack` |
| `itKeepsOnlyTheNewestNoteOfTheTablesPlaces` | none |
| `noWriteComesBeforeTheSalvageOfALaneThatTheLogGainedAfterTheBackup` | `aRowOfALaneThatTheLogGainedAfterTheBackupComesBackThoughAWriteCameFirst` |
| `noWriteComesFirstAtALogsFormerLocation` | `aWriteAtALogsFormerLocationStrandsNoRow` |
| `noWriteComesFirstThoughAnotherLogHasTheLostOnesName` | `rowsOfADetachedLogComeBackThoughAnotherHasItsNameAndPositions` |
| `rowsComeBackOnceFromALaterSnapshotAndNoWriteMayComeFirst` | `rowsOfLaterFilesComeBackOnceThoughAWriteCameFirst` |
| `rowsOfADetachedLogComeBackAndNoWriteComesFirst` | `rowsOfADetachedLogComeBackThoughAWriteCameFirst` |
| `rowsOfALaterRowStoreThatWereSentAgainForceNoSalvage` | `rowsOfALaterRowStoreThatWereSentAgainAreNotMissing` |
| `rowsThatCameBackShowOnceIfTheirRowStoreIsPutBackBeforeItsLanesAreSalvaged` | `rowsShowOnceIfTheirRowStoreIsPutBackBeforeItsLanesAreSalvaged` |
| `rowsThatWereGivenUpBeforeTheBackupStayOut` | `rowsThatWereGivenUpBeforeTheBackupStayOutUntilTheyAreIngested` |
| `theOperatorIsLedOnByAStoreThatWasDetachedAndFreed` | `rowsComeBackWhoseStoreWasDetachedAndFreed` |
| `theOperatorIsLedToAFileStoreThatWasAttached` | `rowsComeBackFromAFileStoreThatWasAttached` |
| `theOperatorIsLedToAFileStoreThatWasRelocated` | `rowsComeBackFromAFileStoreThatWasRelocated` |
| `theOperatorIsLedToARelocatedLog` | `rowsThatMovedOutOfARelocatedLogComeBack` |
| `theOperatorIsLedToARowStoreThatWasAttached` | `rowsComeBackFromARowStoreThatWasAttached` |
| `theOperatorIsLedToARowStoreThatWasRelocated` | `rowsComeBackFromARowStoreThatWasRelocated` |
| `theOperatorIsLedToTheFieldThatAColumnWasRemappedTo` | `theValuesOfAFieldThatAColumnWasRemappedToAreExported` |
| `theOperatorMayGoOnWithoutSuchAStore` | `rowsComeBackFromAStoreThatIsFoundOnlyAfterWritesAndADiscard` |
| `twoLostCatalogsThatEachDroppedAColumnMakeUpForEachOther` | `theValuesOfTwoLostCatalogsThatEachDroppedAColumnAreAllExported` |
