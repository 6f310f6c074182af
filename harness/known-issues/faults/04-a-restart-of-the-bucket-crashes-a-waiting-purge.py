#!/usr/bin/env python3
"""'fedcat purge --wait' waits for the horizon, which takes ten minutes by default. Meanwhile the S3 server is away for eight seconds.
The purge should go on until the rows are erased, as workers do (P51; changing-rows.md). It ends with a Java stack trace, and the rows stay.
CONTROL=1 leaves the server running.
Cause: PurgeCommand.run repeats no round that fails, and IcebergBadRecords.names lets the SDK's own exception through.
"""

import time

from rig import CONTROL, main, until


def case(rig):
    bucket = rig.minio()
    rig.catalog(retention=30)
    rig.create("shop.orders", dict(id="long"), dict(files=dict(location=bucket + "/orders")))
    rig.run("sql", "INSERT INTO shop.orders FROM range(100); DELETE FROM shop.orders WHERE id = 7")
    purge = rig.service("purge", "purge", "shop.orders", "--wait")
    until(lambda: "waiting" in purge.said(), "the purge did not wait")
    if not CONTROL:
        rig.processes["minio"].stop()
        time.sleep(8)
        rig.processes["minio"].start()
    code = purge.child.wait(150)
    print(purge.said()[:1500])
    return code == 0, f"Expected purge --wait to end with 0; got {code}, and {purge.said().count(chr(9) + 'at ')} lines of a stack trace."


main(case)
