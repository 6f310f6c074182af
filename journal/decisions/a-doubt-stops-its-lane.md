# A doubt stops its lane

Date: 2027-01-10. Area: changing rows. Status: in use.

For some of Debezium's deletes and truncations, [two sources send the same records](a-delete-names-its-row.md#what-no-rule-can-decide). The publisher guessed, listed a bad record, and went on.
Later changes built on the guess: a swap of two keys lost a row. In any order but `source.lsn` it knew no transactions at all, and `SET id = id + 1` left one row of three, with no bad record.

| Option | Verdict |
|---|---|
| Teach every order the transactions | Each order needs its own search of the log, and `Truncations`' search failed once the log was trimmed |
| Refuse other orders in the catalog | It cannot see whether the source is PostgreSQL |
| Stop a record that has `source.lsn` in any other order | Chosen. It deletes the search for ties |
| Treat a doubt as a record that does not fit | A log with `bad_records: set_aside` would guess as before, and `--from-topic` proposes that for any topic with one torn record |
| Let `bad-records --set-aside` publish the lane itself | It needs the table's keys in the command's heap, and the pool's claim |
| Let it mark how far each lane reaches now, and accept the doubts below that | Chosen. The marks lie among the graves, so no format changes |

The command accepts all doubts of the backlog, and not only the first. One transaction can have thousands, and each is listed.
The lane stops at the start of its round, as for a misfit, so the table shows no half of that round.

A row that passes through a taken key was always listed. It would now stop a deferrable table again and again. So it is in no doubt once the source has had two rows of a key, unless a statement wrote the earlier row.
The other reading needs a delete that Debezium never sent, and then the table had that stale row before.

A stopped lane can hold a truncation back while the others publish a later snapshot, whose rows have no order. The truncation took those in silence. The table now marks its latest snapshot's place, and such a truncation is in doubt.

A salvage cannot wait for an operator, so it sets doubts aside.
