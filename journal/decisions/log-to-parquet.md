# From a Kafka record to Parquet

Date: 2027-01-08. Area: stores. Status: decided.

## The problem, and how we knew

A profile of Tidewater's scenario gave the way from a topic to Parquet 8 to 10 processor seconds for a million JSON events of 200 bytes. Iceberg's Kafka Connect sink took 10.3.
The roofline was put at 2.7: a bare `KafkaConsumer` 1.15, and DuckDB's JSON to Parquet 1.53. Those three figures are from that earlier study, on similar cores, and were not measured again here.

Publishers now write a file four times a second, so the fixed cost of a file and of a round began to matter as much as that of a row.

## Measured

`LogToParquetMeasurement` reads 3 million of Tidewater's events from 256 partitions of one broker, in rounds of 100,000, and writes each round as a file and a manifest on a local disk, which it reads back.
It counts the whole process's processor time, without the broker's. It ran on four virtual cores of a host whose load was 60 to 100, with a heap of 2 GiB.
Cells are the range of three or four runs, in seconds for a million events. The first run of a process, which pays for compiling, took up to five times as long.

| Stage | Before | After |
|---|--:|--:|
| Fetching, JSON | 0.44 to 0.56 | 0.19 to 0.33 |
| Fetching and decoding JSON, in rounds | 5.6 to 7.4 | 1.1 to 1.2 |
| The same before, with whole partitions through a consumer | 3.2 to 3.3 | |
| Fetching and decoding Avro, whole partitions before | 1.7 to 2.9 | 0.5 to 0.6 |
| **JSON to Parquet** | **8.7 to 9.4** | **1.8 to 2.3**, and 1.5 to 2.0 through `tail`, which also gets the ends and marks |
| The same before, with whole partitions and large files | 6.1 to 8.3 | 1.7 to 2.4 through `tail`, run in turn |
| Avro to Parquet | 5.9 to 7.0 | 1.1 to 1.6, and 0.7 to 0.9 through `tail` |
| Merging those files | 1.4 | 0.17 to 0.27 |
| Fetching and decoding JSON of 100 columns | not measured | 13 to 16 |
| Bytes of Parquet for an event | 23.4 | 22.4 to 23.9 |

By subtraction, the writer alone went from about 3.1 to 0.8, and JSON's decoding from about 2.1 (3.2 less the consumer's 1.15) to 0.85.
The old bulk fetch looks cheap because it gave up: its replies were full of records beyond the wanted ranges, and the lanes that it missed were then read one by one, which the second row pays for.

The result is below the "roofline", so that was none. It was the cost of two general tools.

## What changed

1. **One fetch for a round.** `tail` asks for the ends, and fetches the lanes that grew from their last published offset. That reply shows the marked batch, the new records and the new mark.
   Anything unusual goes to the old check, which explains it. Published ranges are fetched alike, with sizes guessed from the last reply. Records are decoded where they lie in the reply, and a compressed batch is expanded once, not twice.
2. **No object for a usual value.** Booleans, whole numbers, doubles, ASCII strings and timestamps go from Jackson's or Avro's buffer into the column. Everything else, and every refusal, still goes through `Values`.
3. **Parquet is written in Java,** from batches, in the heap. Before, rows went through DuckDB's appender into a file, which was then rewritten twice for bounds and frame checksums and read three times for checksums and metrics.
   There was also a second, quick writer whose files were three times as large. Both are gone.
4. **A merge copies row groups** of 32,768 rows or more after checking them, and decodes smaller ones in Java. Other writers' files, and widened columns, still go through DuckDB.
5. **The collector looks for copies first.** It assumes that every moved position has a record, and asks the topic only about the part of a lane in which one has no copy. Without transactions and tombstones it fetches nothing.
   It had been 21% of a pool's samples. The gain was not measured by itself.

## Options

| Option | Verdict |
|---|---|
| Read only batch headers for the collector | Kafka sends whole batches whatever is wanted, and a header does not show tombstones. Not built |
| parquet-java's column writers | They take an object for each byte array, and engines bring their own versions. Not built or measured. We keep its Thrift structures, and Zstandard's own library |
| A JSON scanner of our own | It might save 0.4 of the remaining 1.8, for a second parser that must agree with Jackson on every record. Not built |
| `PLAIN` for whole numbers | A separate trial in DuckDB found that `DELTA_BINARY_PACKED` halves a scan of a time range. It costs us Spark with Iceberg before 1.10, whose vectorized reader lacks it |
| Pages without compression where it gains little | They would lose the frame's checksum, which is the only one that stock engines verify |
| Bloom filters on the key | Not built |

## Wrong guesses

- The first `tail` sent every lane that got nothing in a reply to the full check, unless half of its room was used. A reply is capped at 32 MB, which was exactly half of the publisher's room.
  So any backlog was published whole, without files, and at 400,000 events a second the scenario collapsed. A measurement of one stage with 20 MB a round could not show that.
- The bulk fetch had dropped records' headers, and with them a schema's id. One type of record now serves every path.
- Two fault tests damaged a file after its reader had checked and taken the bytes. They had tested a window that only DuckDB's reading in place has.
