# A mended input was ingested twice

Date: 2027-01-06. Area: workers. Status: fixed. Ids: A8.

Bug A8. Found by independent tests of the stores, of the rows and of the known issues.

**How it showed.** A repeat wrote again the rows that had gone in, if it ran on another machine, if a heading had followed a renamed column, or if a
row of the first batch had been mended after the store refused it.

**Cause.** The checkpoint was a local file, named after a hash of the first batch with its column names.

**Fix.** The note is in the catalog. It has digests by column name and by column id, and either may match. It also has eight sampled rows. An input that
has half of them is similar, and is refused if the abandoned run wrote anything. `--id` names an ingest instead, and `--forget` gives one up.

Three things differ from the first design. A repeat that finds that nothing was written keeps the note, where it once removed it and made another: an
independent test froze a run in between, and it wrote its rows after its replacement had finished. A similar note counts as alive only if its run has gone on, and not if its tag has changed, which a collector
or another refused run also does. And a note remembers that its run forgot one of the same id, or repeating that command would forget its own progress.

**Test.** `RepeatedIngestIT.anInputIsRecognisedUnderARenamedColumn`, `anInputThatWasChangedWhereItHadGoneInIsRefusedAndCanGoOnAsItIsTold` and
`aCommandThatForgetsANoteDoesNotForgetItsOwnWhenItIsRepeated`, and `WorkerCommandsIT.anIngestThatFailedGoesOnWhenItIsRunAgain`.

**Cost.** A similar input waits for up to 10 s, and an abandoned note refuses such inputs until it is forgotten. Of two runs of one input at once, one
fails. An input that was changed in most of its first rows still counts as new, unless it has an `--id`.
