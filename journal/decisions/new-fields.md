# New fields are added, kept or reported

Date: 2027-01-10. Area: stores. Status: in use.

A producer sent a field before its column existed. None of 100 values arrived, and the table stayed `healthy`.

| Question | Option | Verdict |
|---|---|---|
| Who adds a column | The pool, with `alter` | It could then drop tables |
| | A change of its own, `add_fields`, that the catalog refuses unless the log asks for it | Chosen |
| What is left out on purpose | A list that the user writes | Taking a line out of a proposal would bring the column back at once |
| | The proposal lists all that it saw, and the catalog adds the digests of dropped keys | Chosen. Readers need the digests for `record_rest()`, so they are in the cut |
| When | After the publish, with a remap | A mover could take the rows first |
| | A pass over the fetched tail, which reads only each record's schema name | Chosen. Such a log is always fetched before it is published |
| JSON | Guess a type | A wrong guess stops the lane |
| | One column of the other keys | Chosen. A key stays there below its later column's mark, so adding the column changes no row. Each record is parsed twice |
| Who reports | Movers, which decode anyway | They often copy cached files instead |
| | The inspector, from up to 10,000 new records every 5 s | Chosen. It may miss a rare field in a faster log |

The costs in throughput were not measured. Inner fields of nested columns are only reported, since widening is more than adding a column.
