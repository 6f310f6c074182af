# Corrected rows go into patches

Date: 2027-01-08. Area: stores. Status: in use.

## The problem

A corrector [replaced the small cached files that it touched](writers-render-their-rows.md), and Tidewater corrected only the newest rows. Any other correction left a large file partly valid.
The renderer then copied it, each front copied it too while its callers waited, and each query read the corrected rows from the row store. Scattered corrections touch every file with every batch.
We knew from the code, and from a profile of `--route rows`, in which copying was 59% of the front's samples. `bench-queries tidewater --correct scattered` and `skewed` now offer that load.

## The roofline

A correction must be written to the row store, and once as Parquet. A reader must learn one position for it. Nothing need depend on the size of the file that had the row.

## Options

| Option | Outcome |
|---|---|
| Copy each touched file | The old design. It stays for files of 32,768 rows together, since whole files are quickest to read |
| Make each correction an edit, with dead origins | Only reasoned. It gives the row another origin, needs the privilege `edit`, and takes it out of the row store |
| A file of corrected rows, as one range for each | Only reasoned. A minute at 10,000 a second is 600,000 ranges, in trees, for each cut |
| **A file of corrected rows, and sorted arrays of positions beside the ranges** | Chosen |

## The design

A cached file has a **sieve**: its holes, or for a **patch** the only positions that count. The corrector writes a patch before its commit, and lists it in its head.
A reader turns each position that was corrected since a file's revision into a hole, if a patch has it as of the cut. Otherwise it is a gap, as before, so a lost patch costs only time.
The index keeps the sieves, since heads and old revisions are soon collected. Such an index or head has a new format, which older readers pass over.

Engines get a hole as a row of the same mask that dead rows use. A front shows it as a position delete in Iceberg's format 2, even to engines whose library reads deletion vectors, because a table that is only corrected worked with any engine before.

The renderer writes a file again when an eighth of it is holes, when the store has over 500,000, or ten seconds after the last patch. The oldest files also take turns, for a purge's sake. Patches are merged by eights.

## Wrong guesses

- That readers would find a corrector's head. They looked only when rows had been added, so a store that was only corrected would have had no patches.
- That one delete file for each data file would do. Scattered corrections change every mask with each batch, which is 250 uploads on the route through the row store. They now share eight files.
- That every engine reads a shared delete file. Spark, Flink and Trino do, but Polars stops at one.

## Measurements

Single runs on 32 cores, beside 400,000 events a second. The new code, ea55b16f, has other work too. No answer was wrong.

```sh
bin/fedcat bench-queries tidewater --minio MINIO --no-yardstick --queries 5 --warm-up 25 --seconds 20 --corrections 10000 --correct scattered
```

| | 16e4f065 | New | New, `--corrections 25000 --correct skewed --inserts 40000` |
|---|--:|--:|--:|
| Corrections saved a second | 7,994 | 10,002 | 25,001 |
| A batch, median ms | 1,201 | 409 | 673 |
| `loadTable`, p50 and p99 ms | 124, 915 | 3.1, 65 | 5.1, 138 |
| From an acknowledgement to an answer, p99 ms | 29,720 | 609 | 661 |
| A count; a group-by, median ms | 4,309; 4,525 | 47; 151 | 147; 243 |
| PostgreSQL; the SQL server, s a million events | 10.7; 29.7 | 3.9; 7.2 | 9.8; 10.9 |

`loadTable` still misses its 50 ms. On two busy cores, a batch of 10,000 narrow rows took 0.7 processor seconds in PostgreSQL and 0.5 in the corrector.
