# Applying a directory of definitions

Date: 2027-01-10. Area: workers. Status: in use.

**Problem.** A company has thousands of topics. `table create` starts a JVM for each table, cannot be repeated, and changes nothing that exists.

**Choice.** `fedcat apply` compares each file with its table in `Differences`, which does no I/O, and sorts each difference into a step, one that is left to a person, or one that is kept.
It works on 48 tables at once, and finds the differences anew after each commit, so a second `apply` or a pool that adds a column does no harm. 200 local tables took 1 to 3 s in the test, with a catalog in memory.

| Question | Chosen | Not chosen |
|---|---|---|
| A column is gone from the file, and one of its type is new | Neither is touched, and the rename is named | To add the new one loses nothing, but then blocks the rename, and splits the values over two columns |
| The file has a column that was dropped by hand | It is left, if the log remembers the drop or the catalog refuses the field | To add it again would bring personal data back because a file is outdated |
| The file lacks a column that `new_fields: add` made | It is kept, with a note and the exit code 0 | To report it would fail every run after a producer's change |
| `bad_records: set_aside` | It holds for later records | `bad-records --set-aside` also lets the records in doubt go, which is a person's decision |
| A table has no file | It is named, and stays | A flag that drops such tables waits for `undrop` |
| All of a table's changes in one commit | No: one for each | Each change names the schema that it starts from, and some need a notice in the stores first |

**Wrong guesses.** We compared types with `equals`, but a stored nested type has field ids and a file's has none. We also added a rule for mapped columns whose drop the cut does not show, and then found that the catalog refuses those itself.
