# CSV as people save it

Date: 2027-01-10. Area: workers. Status: in use.

**Problem.** `ingest` and `load` refused files with semicolons or tabs, a separator at each line's end, a `sep=` line or a title, and dates such as `14 Mar 2026`.

**Choice.** The table's column names decide. `CsvStart` takes the first line that names a column for the header, with the separator under which it names most. Lines above it are passed over only if each has fewer values, so none can be a row.
Jackson's parser then reads the file as before. `DateOrder` rewrites a date only if it has one meaning, or `--date-order` gives it one.

| Option | Why not |
|---|---|
| To guess the separator from counts in the first lines | Text with commas misleads it, and the names leave no doubt |
| To accept a separator at the ends of rows but not of the header | An unquoted comma before an empty last field looks the same |
| To learn the order of day and month from the file | A pipe's first rows are saved before a later one tells. A date that contradicts the option is refused, though |
| Decimal commas | `1,234` has two meanings. The error names the cause |
| `""` as null in a number's column | It would then mean two things in one file. The error names the cause |

**Checks.** `SavedCsvTest` saves generated rows in 3,000 ways. Of 67 rewritings of one small file, as people and spreadsheets make them, none was misread: 54 were read, and 13 were refused with their cause.
Three of those 13 are ordinary: an extra column, empty rows, and quotes around an empty number.
