# A bad record that had been moved to a file stayed in the store

Date: 2027-01-08. Area: workers. Status: fixed.

A keyed table had a bad record in each of two lanes. The second lane then stopped, on a record whose schema the registry lacked. `fedcat bad-records --move-to` said `Moved 1 bad record` at every run,
and erased nothing. A job that mends and ingests those records would have done so again and again.

The round's file had both records, though only the first was published. A file with an unpublished record is kept while its writer's claim lives, and a keyed table's publisher keeps its claim when a lane stops.

Now a publisher writes such files again, without the stopped lanes, before it commits. Writing them again in `--move-to` would have needed a write under another's token.

**Test.** `BadRecordsIT.noFileKeepsTheRecordsOfALaneThatIsNotPublished`.
