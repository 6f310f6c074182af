#!/usr/bin/env python3
"""One Avro record of 40 KB has a chain of 20,000 records under a recursive schema, in a field that no column reads. Every round of the
publisher then
fails with a StackOverflowError. Despite set_aside, no record of the table appears, also none of another partition.
Breaks P108 and P109 (a bad record stops only its lane, or is set aside), and P114.
Cause: AvroValues.skip and StrictReader recurse without a limit, and AvroRecords.decode catches no Error.
In the control, the chain has 20 records.
"""

from confluent_kafka.admin import AdminClient, NewPartitions
from rig import CONTROL, client, produce, record, register, run, sql, start, table, topic, until


def case():
    named = register(record("Event", id="long", cause=["null", "Event"]))
    plain, deep = named + b"\2\0", named + b"\4\2" * (20 if CONTROL else 20_000) + b"\4\0"
    log, admin = topic(), AdminClient(client())
    [added] = admin.create_partitions([NewPartitions(log["location"].split("/")[-1], 2)]).values()
    added.result()
    t = table({"id": "long"}, {**log, "lanes": 2, "bad_records": "set_aside"})
    produce(log, [{"value": plain, "partition": 0}, {"value": deep, "partition": 1}])
    start("bin/fedcat", "workers", t)
    return "the other partition's row", [[1]], until(lambda: sql(f"SELECT id FROM {t} WHERE id = 1"), [[1]], 30)


run(case)
