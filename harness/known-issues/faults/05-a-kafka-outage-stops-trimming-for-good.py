#!/usr/bin/env python3
"""Ten records move to a row store, where a correction deletes one. Kafka becomes unreachable during the collector's next round.
After Kafka is back, the next collector takes the deleted row for one that a mover lost. The topic is never trimmed again by itself
(P51, P33).
Kafka's timeouts are shortened, to save minutes. CONTROL=1 leaves the outage out.
Cause: CopyCheck.noteChecked swallows the failure to save its proof. The row store then frees the deleted row, which the next search misses.
"""

import socket
import threading

from confluent_kafka import Consumer, TopicPartition
from rig import CONTROL, PORT, lines, main, until


class Link:
    """Passes bytes to and from Kafka. Once armed, it breaks at the first write of a note about the table."""

    def __init__(self):
        self.armed = self.broken = False
        threading.Thread(target=self.accept, args=[socket.create_server(("127.0.0.1", PORT + 20))], daemon=True).start()

    def accept(self, server):
        while True:
            near, far = server.accept()[0], socket.socket()
            far.connect_ex(("127.0.0.1", PORT + 10))
            for ends in ((near, far, True), (far, near, False)):
                threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source, sink, is_request):
        try:
            while data := source.recv(1 << 16):
                self.broken |= self.armed and is_request and b'"shop.orders"' in data
                if self.broken:
                    break
                sink.sendall(data)
        except OSError:
            pass
        try:
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def case(rig):
    link = Link()
    rig.kafka(via=PORT + 20)
    database = rig.postgres()
    rig.catalog(retention=2)
    topic, producer = rig.topic("orders"), rig.producer()
    rig.add_settings(
        topic, {"request.timeout.ms": "5000", **dict.fromkeys(["default.api.timeout.ms", "delivery.timeout.ms", "max.block.ms"], "10000")}
    )
    rig.create(
        "shop.orders", dict(id="long"), dict(log=dict(location=topic + "?trim=true", lanes=1), rows=dict(location=database, lanes=1))
    )
    for key in range(10):
        producer.produce("orders", lines([dict(id=key)]))
    producer.flush()
    rig.run("publisher", "shop.orders", "--once")
    rig.run("table", "trim", "shop.orders", "--yes")
    rig.run("mover", "shop.orders", "--from", "log", "--to", "rows", "--leave", "0s", "--every", "0s", "--once")
    rig.run("correct", "shop.orders", rig.write("delete.jsonl", lines([{"key": {"id": 3}, "delete": True}])))
    until(lambda: (clock := rig.get("/v1/clock")) and clock["horizon"] == clock["version"], "the horizon did not move")

    link.armed = not CONTROL
    print(rig.run("collector", "shop.orders", "--once", check=False).stderr[:1500])
    link.armed = link.broken = False
    for _ in range(2):
        print(rig.run("collector", "shop.orders", "--once", check=False).stderr[:1500])
    first = Consumer({**rig.broker, "group.id": "none"}).get_watermark_offsets(TopicPartition("orders", 0), 60)[0]
    return first == 10, f"Expected the topic to be trimmed to offset 10; got {first}."


main(case)
