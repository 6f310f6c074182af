#!/usr/bin/env python3
"""A Java client holds a claim of 10 s, and sends far more commits than its starved node can take. The claim lapses.
Cause: a renewal shares its stream with the commits, and each that times out is followed by another. The control sends eight at a time."""

import signal
import threading
import time

from common import CONTROL, WORK, Cluster, T, bug, cannot_tell, definition, fine, java, log, log_of, spawn, wait_until

PROGRAM = """
import io.fedcat.client.*;
import io.fedcat.model.change.*;
import io.fedcat.model.claim.*;
import io.fedcat.model.request.*;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.concurrent.*;
import java.util.stream.IntStream;

public class Busy {
    public static void main(String[] a) throws Exception {
        var client = FedcatClient.connect(ClientOptions.parse(a[0]).withTimeout(Duration.ofSeconds(2)));
        var patient = FedcatClient.connect(ClientOptions.parse(a[0]).withTimeout(Duration.ofSeconds(60)));
        var table = TableName.parse(a[1]);
        var ranges = IntStream.range(0, 1000).mapToObj(lane -> LaneRange.of(lane, 0, 1)).toList();
        var unclaimed = Commit.of("busy", new Publish(table, "log", 999, 0, ranges));
        var acquire = new AcquireClaim(table, "log", ClaimKind.MOVE, LaneSet.NONE, "busy", 10_000, false);
        var held = client.keepRenewed(patient.submit(acquire).join().orThrow().claim());
        System.out.println("claimed");
        var room = new Semaphore(Integer.parseInt(a[2]));
        var endings = new ConcurrentHashMap<String, Integer>();
        for (long end = System.nanoTime() + 45_000_000_000L; System.nanoTime() < end && !held.lost().isDone(); ) {
            room.acquire();
            client.submit(unclaimed).whenComplete((outcome, failure) -> {
                endings.merge((outcome == null ? failure : outcome).getClass().getSimpleName(), 1, Integer::sum);
                room.release();
            });
        }
        System.out.println((patient.claims(table).join().claims().isEmpty() ? "lapsed" : "was kept") + " beside " + endings);
        System.exit(0);
    }
}
"""


def starve(node):
    while True:
        node.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        node.send_signal(signal.SIGCONT)
        time.sleep(0.005)


cluster = Cluster("catalog", 2610)
cluster.commit(definition(T, "", log(lanes=1000)))
with open(WORK + "/Busy.java", "w") as file:
    file.write(PROGRAM)
client = spawn([*java("")[:-1], file.name, cluster.url, T, "8" if CONTROL else "5000"], "client")
wait_until(lambda: "claimed" in log_of("client"), 120, "the claim")
threading.Thread(target=starve, args=(cluster.nodes[0],), daemon=True).start()
client.wait(200)
ending = log_of("client").splitlines()[-1]
(bug if "lapsed" in ending else fine if "kept" in ending else cannot_tell)("the claim " + ending)
