# Struct, list and map columns

Date: 2027-01-08. Area: stores. Status: in use.

## The problem

A first user's events had arrays and objects, and no column could hold one. JSON text in a `string` came first, but no stock engine can look inside that without parsing every row.

## The decisions

| Question | Chosen | Instead of |
|---|---|---|
| How the compiler finds each place | One more `Kind`, `NESTED`. No switch has a default | The visitor at every use that [the type tree](type-tree.md) had planned. It would have broken each program that asks `column.type().kind()` |
| A batch | `NestedColumn`: offsets into child columns. A struct has one entry, or none if it is null | JSON in a column of bytes, which every writer and plugin would parse again |
| Parquet | Levels in our own encoder and decoder. The children are already the leaves' values, so they get the same dictionaries and deltas, and merges still copy chunks | A second writer through Arrow and DuckDB, which could not have given our checksums |
| A row store | JSON text, fitted again on reading. An added field is then simply absent | `jsonb`, which sorts a map's keys and refuses the character 0 |
| Into and out of DuckDB | JSON whose scalars are all strings in DuckDB's spelling, and a cast | Nested vectors, which the driver's table functions lack |
| Inner ids | 1,700,000,000 plus a number from the columns' own counter, the same in every file store | A mapping for each inner field, in every source |
| Adding a field | `Widen`, which exposes the column in every source | Marks for each inner field. So records that are still in a log show what they hold |
| The plugins | Our decoder, and then their vectors | Their own Parquet readers, which need each inner time and UUID converted. Those would prune inner fields and split large files, and are the next step |

Inner leaves have no statistics. Maps with float keys are refused, since engines differ on NaN and -0.0.

## What testing found

- The plugins had no DuckDB, and need it for a file that our decoder declines: an attached one, or one with a column that was widened since. The differential test showed that at its first step.
- PyIceberg 0.11.1 turns a null list of structs into an empty one: `ArrowProjectionVisitor.list` rebuilds it without its nulls. It does so for a plain table too, and no layout avoids it. `test_nested.py` will notice a fix.
- DuckDB casts structs by name and drops the rest, so `UPDATE` would have lost a misspelt field. Statements now fit nested values as an ingest does.
- Its driver gives a nested timestamp only in the JVM's zone. `fedcat sql` and the server's runners now run in UTC.
- It takes the id of a list's repeated group for the list's own. A mended footer gave every group an id, so an attached list read as null, while a struct was right.

## What it costs

One thread decoded 300,000 new JSON records of six values, wrote them as one Parquet file and read that. Cells are nanoseconds of its processor time for a row: the median of nine rounds, in each of three processes
that took turns. The host was heavily loaded.

| | Decode | Write | Read |
|---|--:|--:|--:|
| Flat, before 098bf63e | 691, 663, 555 | 214, 216, 208 | 164, 141, 163 |
| Flat, at 098bf63e | 551, 599, 658 | 207, 218, 242 | 158, 163, 161 |
| Four of the values in a list of one struct | 2,415, 2,458, 2,295 | 299, 297, 287 | 234, 241, 237 |

Flat tables differ by no more than the runs do. Nested JSON decodes at a quarter of the flat rate, which is its roofline: the text is passed over, parsed into objects, fitted into others, and only then set.
Setting the children straight from the parser, as `JsonShortcut` does for columns, has not been tried.
