#!/usr/bin/env python3
"""Each of 16 partitions has one record with a list of 850,000 points, which is 12 million characters and within the limit of ingest.md.
A front with the heap of 'fedcat up' is asked for the table, and ends with OutOfMemoryError. Its other tables go with it.
Breaks P140 and P68. Cause: RowLength counts characters, NestedValues makes a map of each struct, and CachedRows.addQuickly decodes
16 ranges at once, with no share of the memory. In the control the same records are in one partition.
"""

import json

from rig import CONTROL, JAVA, PORT, T, catalog, fedcat, load, need, run, source, start, verdict, within
from topic import CLIENT, broker, topic


def case():
    from confluent_kafka import Producer

    broker()
    catalog()
    columns = [dict(name="id", type="long"), dict(name="points", type="list<struct<x: int, y: int>>")]
    fedcat("table", "create", "-f", "-", stdin=json.dumps(dict(table=T, columns=columns, sources=[topic(lanes=16), source("files")])))
    producer, errors = Producer({**CLIENT, "compression.type": "gzip", "message.max.bytes": 20_000_000}), []
    for id in range(16):
        record = '{"id":%d,"points":[%s]}' % (id, ",".join(['{"x":1,"y":2}'] * 850_000))
        producer.produce("events", record, partition=0 if CONTROL else id, on_delivery=lambda error, _: error and errors.append(error))
    need(producer.flush(60) == 0 and not errors, f"the broker took no records: {errors}")
    fedcat("publisher", T, "--once")
    front = start("iceberg-rest", "--port", PORT + 3, FEDCAT_JAVA_OPTS=JAVA + " -Xmx2g")
    need(
        within(240, lambda: front.poll() is not None or load(T, 240) == 200),
        "the front neither answered nor ended: " + front.output()[-600:],
    )
    return verdict(
        front.poll() is None,
        "the front to answer",
        "an answer" if front.poll() is None else "its end: " + " ".join(front.output().split())[-150:],
    )


run(case)
