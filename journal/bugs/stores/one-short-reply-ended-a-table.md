# One short reply from S3 ended a table

Date: 2027-01-06. Area: stores. Status: fixed. Ids: A25.

Bug A25. Found by an independent test of the runbook on real stores.

**How it showed.** A connection to S3 was closed halfway through one download. The fold was saved with a checksum that no reader could
match, or with a merged manifest that lacked files. A listing that was cut after its headers read as empty, and hid a restore's fence.

**Cause.** The JDK's HTTP client takes a body that ends early for a shorter one, and nothing that a writer stored was read again.

**Fix.** S3 is reached through Apache's HTTP client, which fails such a body. Other FileIOs exist, so `ReadBack` also reads each new
data file, manifest and snapshot before the store returns it, and a snapshot must have the rows of its inputs. `attach-iceberg` reads its pointer back.

**Test.** `ShortReplyTest` cuts each reply of a fold and a compaction in turn. `S3LongIT.aListingThatEndsAfterItsHeadersIsAnError`.

**Cost.** Movers and folders download what they upload; the time was not measured. The setting `http-client.type=urlconnection` no
longer works. The client pools its connections, and fedcat raises the pool's limit from 50 to 10,000, since each open file holds one.
