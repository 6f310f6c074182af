# A bad record is published dead

Date: 2027-01-08. Area: stores. Status: in use. Its cost at 400,000 events a second has not been measured.

Three bad records in a thousand failed every query of a table, and each needed a handwritten commit. With `bad_records: set_aside` the publisher decodes
every new record, writes the bad ones to the file store, and commits their positions dead with the publish. [The guide](../../docs/topics.md#bad-records) has the result.

## Choices

All were reasoned from the code. The losers were not built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| When to screen | Always | For ten minutes after a misfit | The first bad record would still fail a second's queries. The price: a backlog is decoded before it shows, and a bad record delays its round while the file store is down. |
| How a reader goes on | The `Projection` carries a question, which the log's reader asks in place | Catching the exception and opening the rest of the range, as dead misfits were passed before | That fetched up to 4 MB from Kafka and began a batch of 2,048 rows for each bad record. |
| Where the bytes go | Gzipped files in a directory that no collector lists | Files that the cut names, or a section of the dead file | A trickle would fill the cut, or each absorption would copy all the bytes. The price: an object for each round that has a bad record, and they are never merged. |
| Which of them count | Those whose origins are dead, once each | A commit that names the file | A publisher that dies leaves a file, and its successor writes the same records again. If the schema changed between the two, and the row is deleted later, it is listed as bad. |
| Who absorbs dead files | Publishers only screened ones, their own or an ended claim's. Other edits only the rest | Anybody any | A publisher replaces its last file four times a second, so a slower statement that had absorbed it would always be refused. |
| A flood | Is set aside too | Stopping above 1,000 and 1% a minute | The bytes are kept and the alert fires. A stop would let one producer halt the table. |
| No registry is set | The lane waits, unless the setting is `none` | Setting the record aside | One `ingest` with other settings than the pool's would empty a sound Avro topic. |

A lane that waits does so from the start of its fetch and not from the record, since only the fetch's end has a revision.

## Wrong guesses

- I took the publisher for the only one that publishes a log. A salvage does too, up to the log's end, and now screens. I found that by reading, after a failure of the simulation whose cause I did not trace to the end.
- The simulation's step first switched the setting on in the middle of a history. A restore can undo that, as it does any change of a definition. A third of the histories now have it from the start.
  That failure, seed 0 at 8c140e0b, has since been traced: it restored a backup from before the switch, so the bad record rightly failed a query.
  The other histories therefore switch it on midway again, and get bad records unless they have such a backup.

## What was run

The simulation passed its seeds 0 to 69. Tidewater ran once with `--bad-percent 2`, at 1,000 events a second on three cores of a machine with a load above 100, so its times say nothing.
Of 3,138 checks three failed, each a snapshot with 2 to 4% fewer rows than positions: the benchmark still took every position for a row there. It now asks its ledger.

## Left to do

A record that is published dead normally reaches no file, so its masks are empty and the front stays at format 2. But it may fit a later schema and be copied then, so
readers still read each file's origin columns once to find that out. If movers and renderers always dropped screened origins, masks could pass over screened dead files.
