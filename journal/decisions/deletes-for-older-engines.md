# Older engines get position deletes

Date: 2027-01-08. Area: changing rows. Status: in use.

One dead row made the front's snapshot format 3, which most installed engines cannot load.

| Option | Verdict |
|---|---|
| Format 2 for all | One code path, but a vector is a copy of the mask, while a position file is encoded row by row. A keyed table changes every mask in every version. |
| An option of the front | One front serves engines of several ages. |
| **Vectors for callers that are known to read them, and position files for all others** | Chosen. An unknown engine gets what every engine reads. A header overrides it. |

Known are Iceberg's Java library from 1.11 on, and PyIceberg from 0.10 on. Earlier Java releases have vectors too, but engines with readers of their own followed later.
A file's manifest entry has the data file's whole path as both bounds, which is how releases without `referenced_data_file` match them.

Spark 3.5 with Iceberg 1.5.2 read a table of 300,100 rows, two thirds of them dead in a file and in the log, rightly and with no setting. So did PyIceberg 0.11.1 and Polars 1.44.2 with the header.
`StockEnginesLongIT` has its Sparks read dead rows in both formats. No older PyIceberg or Trino was tried, and the two formats were not timed against each other.
